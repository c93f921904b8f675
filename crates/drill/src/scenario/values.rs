//! Numbers that refuse to be senseless, so that the error points at the line that holds them.

use std::time::Duration;

use serde::Deserialize;

#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Deserialize)]
#[serde(try_from = "f64")]
pub struct Seconds(pub Duration);

impl TryFrom<f64> for Seconds {
    type Error = &'static str;

    fn try_from(seconds: f64) -> Result<Self, Self::Error> {
        let sensible = (0.0..=1e9).contains(&seconds);
        sensible.then(|| Seconds(Duration::from_secs_f64(seconds))).ok_or("a time is from 0 to a billion seconds")
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(try_from = "f64")]
pub struct Share(pub f64);

impl TryFrom<f64> for Share {
    type Error = &'static str;

    fn try_from(share: f64) -> Result<Self, Self::Error> {
        (0.0..=1.0).contains(&share).then_some(Share(share)).ok_or("a share is a number from 0 to 1")
    }
}

/// `[low, high]`, both included.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(try_from = "Vec<T>", bound = "T: Deserialize<'de> + PartialOrd + Copy")]
pub struct Span<T> {
    pub low: T,
    pub high: T,
}

impl<T: PartialOrd + Copy> TryFrom<Vec<T>> for Span<T> {
    type Error = &'static str;

    fn try_from(bounds: Vec<T>) -> Result<Self, Self::Error> {
        match bounds[..] {
            [low, high] if low <= high => Ok(Span { low, high }),
            _ => Err("a range is two numbers, the lower bound first"),
        }
    }
}
