//! Poisson arrivals at a rate that changes linearly between given points.

use std::time::Duration;

use rand::Rng;
use rand_distr::Exp1;

pub struct Arrivals {
    /// `(seconds, rate)` still ahead, the nearest last.
    ahead: Vec<(f64, f64)>,
    time: f64,
    rate: f64,
    end: f64,
}

impl Arrivals {
    pub fn new(points: &[(Duration, f64)], end: Duration) -> Arrivals {
        let end = end.as_secs_f64();
        let mut ahead: Vec<_> = points.iter().rev().map(|(time, rate)| (time.as_secs_f64(), *rate)).collect();
        if let Some(&(_, level)) = ahead.first().filter(|(time, _)| *time < end) {
            ahead.insert(0, (end, level));
        }
        Arrivals { ahead, time: 0.0, rate: points.first().map_or(0.0, |(_, rate)| *rate), end }
    }

    /// Moves on until the area under the rate has grown by an exponential draw.
    pub fn next(&mut self, random: &mut impl Rng) -> Option<Duration> {
        let mut wanted: f64 = random.sample(Exp1);
        loop {
            let &(time, rate) = self.ahead.last()?;
            let area = (self.rate + rate) / 2.0 * (time - self.time);
            if area > wanted {
                let slope = (rate - self.rate) / (time - self.time);
                let rate_then = (self.rate * self.rate + 2.0 * slope * wanted).max(0.0).sqrt();
                self.time += 2.0 * wanted / (self.rate + rate_then).max(f64::MIN_POSITIVE);
                self.rate = rate_then;
                return (self.time < self.end).then(|| Duration::from_secs_f64(self.time));
            }
            wanted -= area;
            (self.time, self.rate) = (time, rate);
            self.ahead.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn each_second_gets_the_area_under_its_rate() {
        let points = [(1, 10_000.0), (3, 50_000.0), (3, 0.0), (4, 0.0), (5, 20_000.0)];
        let points = points.map(|(time, rate)| (Duration::from_secs(time), rate));
        let (mut arrivals, mut random) = (Arrivals::new(&points, Duration::from_secs(6)), SmallRng::seed_from_u64(1));
        let mut counts = [0.0f64; 6];
        while let Some(time) = arrivals.next(&mut random) {
            counts[time.as_secs() as usize] += 1.0;
        }
        for (count, area) in counts.into_iter().zip([10_000.0, 20_000.0, 40_000.0, 0.0, 10_000.0, 20_000.0f64]) {
            assert!((count - area).abs() <= 4.0 * area.sqrt(), "{counts:?}");
        }
    }
}
