//! The node's end of the controls.

use std::sync::{Arc, Mutex};

use axum::{
    Json, Router,
    body::Body,
    extract::State,
    http::StatusCode,
    routing::{get, put},
};
use tokio::sync::{broadcast, oneshot};
use tokio_stream::{StreamExt, wrappers::BroadcastStream};
use wire::NodeStatus;

use super::Noted;
use crate::{
    control::{Control, Order},
    inbox::{InboxSender, Message},
};

struct Controls {
    to_loop: InboxSender,
    /// For the next reader. The first has been listening since the node started.
    notes: Mutex<broadcast::Receiver<Noted>>,
}

type Shared = State<Arc<Controls>>;

pub fn router(to_loop: InboxSender, notes: broadcast::Receiver<Noted>) -> Router {
    Router::new()
        .route("/drill/faults", put(|controls, Json(faults)| order(controls, Order::Faults(faults))))
        .route("/drill/holds", put(|controls, Json(holds)| order(controls, Order::Holds(holds))))
        .route("/drill/status", get(|controls| order(controls, Order::Report)))
        .route("/drill/notes", get(stream_notes))
        .with_state(Arc::new(Controls { to_loop, notes: Mutex::new(notes) }))
}

async fn order(controls: Shared, order: Order) -> Result<Json<NodeStatus>, StatusCode> {
    let (reply, status) = oneshot::channel();
    controls.to_loop.post(Message::Drill(Control { order, reply }));
    status.await.map(Json).map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
}

async fn stream_notes(controls: Shared) -> Body {
    let mut next = controls.notes.lock().expect("another thread panicked");
    let fresh = next.resubscribe();
    let notes = BroadcastStream::new(std::mem::replace(&mut *next, fresh)).filter_map(Result::ok);
    Body::from_stream(notes.map(|noted| serde_json::to_string(&noted).map(|line| line + "\n")))
}
