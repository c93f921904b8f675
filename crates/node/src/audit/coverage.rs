//! Divides the key space for a round of questions that must reach the owner of every key.

use ledger::Prefix;
use routing::Routes;

/// The shards under `prefix`, as far as the known routes say, and the parts of it that have no route.
pub(crate) fn shards_in(prefix: Prefix, routes: &Routes) -> Vec<Prefix> {
    let mut shards: Vec<_> = routes.spans().filter_map(|(span, _)| span.intersection(prefix)).collect();
    shards.extend(gaps(prefix, &shards));
    shards
}

/// The parts of `prefix` that none of `covered` reaches.
pub(crate) fn gaps(prefix: Prefix, covered: &[Prefix]) -> Vec<Prefix> {
    prefix.without(covered)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_are_the_fewest_prefixes_that_complete_the_key_space() {
        let prefixes = |bits: &[&str]| bits.iter().map(|bits| bits.parse().unwrap()).collect::<Vec<Prefix>>();
        assert_eq!(gaps(Prefix::ROOT, &[]), [Prefix::ROOT]);
        assert_eq!(gaps(Prefix::ROOT, &prefixes(&["010", "1", "11"])), prefixes(&["00", "011"]));
        assert_eq!(gaps(Prefix::ROOT, &prefixes(&["1", "00", "01"])), []);
    }
}
