//! Which of several archives' logs holds all that was ever archived.

use super::{End, Holding};

/// The result of [`choose`]. Archives are named by their places in its argument.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Choice {
    /// None has a log.
    Nothing,
    /// This one's log is to be taken.
    Take(usize),
    /// First ask each of these archives for its hash at this index.
    Ask(Vec<(usize, u64)>),
    /// The logs part, and no two share a branch. Another archive's log may settle it.
    Forked,
}

/// Chooses the longest log of the newest generation, among those of three archives at most. Where they part, it
/// follows only a branch that two share: the other cannot have been archived, however long it is.
///
/// `end_at` gives what an archive has said that its log holds at an index, if it has been asked.
pub fn choose(holdings: &[Holding], end_at: impl Fn(usize, u64) -> Option<End>) -> Choice {
    let mut logs: Vec<_> =
        holdings.iter().enumerate().filter_map(|(place, holding)| Some((place, holding.end()?))).collect();
    logs.sort_by_key(|(_, end)| std::cmp::Reverse(end.rank()));
    let Some(&(longest, newest)) = logs.first() else { return Choice::Nothing };
    logs.retain(|(_, end)| end.generation == newest.generation);

    // Each pair is a log and a shorter one that it begins with.
    let (mut extensions, mut questions) = (Vec::new(), Vec::new());
    for (count, &(long, long_end)) in logs.iter().enumerate() {
        for &(short, end) in &logs[count + 1..] {
            // If the two longest agree, either speaks for both. The other may be damaged where it would be asked.
            let (first, second) = (logs[0].0, logs[1].0);
            let is_before_one = end.index() < holdings[first].first.max(holdings[second].first);
            let may_agree =
                extensions.contains(&(first, second)) || questions.contains(&(first, logs[1].1.index()));
            let found = if end.index() == long_end.index() {
                Some(long_end)
            } else if end.index() < holdings[long].first || is_before_one && may_agree {
                // A log begins at a checkpoint that was archived or seeded, so what ends earlier cannot rival it.
                Some(end)
            } else {
                end_at(long, end.index())
            };
            match found {
                Some(found) => extensions.extend((found == end).then_some((long, short))),
                None => questions.push((long, end.index())),
            }
        }
    }
    if !questions.is_empty() {
        questions.dedup();
        return Choice::Ask(questions);
    }
    match extensions[..] {
        _ if extensions.len() == logs.len() * (logs.len() - 1) / 2 => Choice::Take(longest),
        [(long, _)] => Choice::Take(long),
        [(first, second), (middle, _)] if second == middle => Choice::Take(first),
        [(first, _), (same, _)] if first == same => Choice::Take(first),
        _ => Choice::Forked,
    }
}

#[cfg(test)]
mod tests {
    use sb_protocol::{GroupSignature, Hasher};

    use super::*;
    use crate::{archive::SignedEnd, log::Position};

    /// A log is written as a letter for each entry, and a digit for one that opens a generation.
    fn end(log: &str) -> End {
        End {
            generation: log.chars().filter_map(|it| it.to_digit(10)).max().unwrap_or(0).into(),
            position: Position { term: 1, index: log.len() as u64 },
            lead: 1,
            hash: Hasher::new("test").bytes(log.as_bytes()).finish(),
        }
    }

    fn holding(log: &&str) -> Holding {
        let end =
            (!log.is_empty()).then(|| SignedEnd { end: end(log), signature: GroupSignature::default() });
        Holding { end, ..Holding::NOTHING }
    }

    #[test]
    fn the_longest_log_of_the_newest_generation_is_taken_and_a_fork_goes_to_two() {
        let table: [(&[&str], Choice); 9] = [
            (&["", ""], Choice::Nothing),
            (&["", "a"], Choice::Take(1)),
            (&["ab", "abcd", "abc"], Choice::Take(1)),
            (&["abcd", "a1"], Choice::Take(1)),
            (&["ab", "axyz"], Choice::Forked),
            (&["ab", "axyz", "abc"], Choice::Take(2)),
            (&["ab", "axyz", "a"], Choice::Forked),
            (&["abc", "abd", "ax"], Choice::Forked),
            (&["a1b", "a1c", "abcd"], Choice::Forked),
        ];
        for (logs, expected) in table {
            let holdings = Vec::from_iter(logs.iter().map(holding));
            let choice = choose(&holdings, |place, index| Some(end(&logs[place][..index as usize])));
            assert_eq!(choice, expected, "{logs:?}");
        }
    }

    #[test]
    fn only_a_longer_log_that_reaches_back_is_asked() {
        let mut holdings = ["abcd", "ab", "ab"].each_ref().map(holding);
        assert_eq!(choose(&holdings, |_, _| None), Choice::Ask(vec![(0, 2)]));
        holdings[0].first = 3;
        assert_eq!(choose(&holdings, |_, _| None), Choice::Take(0));
    }

    #[test]
    fn a_log_is_not_asked_what_one_that_agrees_with_it_has_left_behind() {
        let mut holdings = ["abcde", "abcd", "ab"].each_ref().map(holding);
        holdings[1].first = 3;
        assert_eq!(choose(&holdings, |_, _| None), Choice::Ask(vec![(0, 4)]));
        assert_eq!(choose(&holdings, |_, index| (index == 4).then(|| end("abcd"))), Choice::Take(0));
        assert_eq!(
            choose(&holdings, |_, index| (index == 4).then(|| end("axyz"))),
            Choice::Ask(vec![(0, 2)])
        );
    }
}
