//! The archive's credentials, and those of a fence in a third place.

use archive::{Archive, Location};

use crate::{
    CLUSTER,
    careless::Server,
    fences::{found, moving},
};

const OF_THE_ARCHIVE: [(&str, &str); 5] = [
    ("AWS_ACCESS_KEY_ID", "archive-key"),
    ("AWS_SECRET_ACCESS_KEY", "archive-secret"),
    ("AWS_SESSION_TOKEN", "archive-session"),
    ("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms"),
    ("AWS_SSE_KMS_KEY_ID", "archive-encryption"),
];
const OF_THE_FENCE: [(&str, &str); 2] =
    [("PENNYRAIL_FENCE_AWS_ACCESS_KEY_ID", "fence-key"), ("PENNYRAIL_FENCE_AWS_SECRET_ACCESS_KEY", "fence-secret")];

fn open(location: Location, more: &[(&str, &str)]) -> Archive {
    let variables = OF_THE_ARCHIVE.iter().chain(&OF_THE_FENCE).chain(more);
    Archive::with_variables(location, CLUSTER, variables.map(|&(name, value)| (name.into(), value.into()))).unwrap()
}

fn has_seen(server: &Server, text: &str) -> bool {
    server.state().headers.iter().any(|line| line.contains(text))
}

#[tokio::test]
async fn each_server_is_sent_only_its_own_credentials() {
    let [near, far] = [(); 2].map(|()| Server::start());
    let [near_host, far_host] = [&near, &far].map(|server| server.url.trim_end_matches("/ledger"));
    let place = "s3://ledger/fence";
    // The archive's way of naming a server is the one that the client prefers.
    let variables = [
        ("PENNYRAIL_FENCE", place),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ENDPOINT_URL_S3", near_host),
        ("PENNYRAIL_FENCE_AWS_ENDPOINT_URL", far_host),
    ];
    let archive = open(near.url.parse().unwrap(), &variables);
    found(&archive).await.change(&moving(place.parse().unwrap())).await.unwrap();
    assert!(has_seen(&near, "archive-session") && !has_seen(&near, "fence-key"));
    assert!(has_seen(&far, "fence-key") && !has_seen(&far, "archive-"));
}

#[tokio::test]
async fn a_fence_is_not_given_the_archives_keys_because_its_own_name_no_place() {
    let (far, dir) = (Server::start(), tempfile::tempdir().unwrap());
    let archive = open(Location::Folder(dir.path().into()), &[]);
    let moved = found(&archive).await.change(&moving(far.url.parse().unwrap())).await;
    assert!(moved.is_err_and(|error| error.to_string().contains("PENNYRAIL_FENCE")));
    assert!(far.state().headers.is_empty());
}

/// A promoted standby's copy is its ancestor, and the guide has that in the bucket of the fence's second place.
#[tokio::test]
async fn an_ancestor_is_read_with_the_variables_that_it_was_written_with() {
    let ([near, far], dir) = ([(); 2].map(|()| Server::start()), tempfile::tempdir().unwrap());
    let [near_host, far_host] = [&near, &far].map(|server| server.url.trim_end_matches("/ledger"));
    let variables = [
        ("PENNYRAIL_FENCE", "s3://ledger/fence"),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ENDPOINT_URL_S3", near_host),
        ("PENNYRAIL_FENCE_AWS_ENDPOINT_URL", far_host),
    ];
    let [copy, heir] =
        ["s3://ledger/copy".parse().unwrap(), Location::Folder(dir.path().into())].map(|it| open(it, &variables));
    let file = ledger::FileId::new(ledger::Day::of(ledger::Timestamp(1 << 41)), 1);
    copy.claim().await.and(copy.write(file, Default::default()).await).unwrap();
    heir.claim().await.and(heir.descend_from(&copy).await).unwrap();
    assert!(matches!(heir.write(file, Default::default()).await, Err(archive::Error::Taken(_))));
    assert!(near.state().headers.is_empty());
}
