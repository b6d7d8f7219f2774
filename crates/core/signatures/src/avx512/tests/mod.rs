//! The vector code's tests. On a processor that cannot run them, they are reported as skipped.

mod field;
mod recover;

use libtest_mimic::Trial;

use super::Vectors;
use crate::two_yeses;

macro_rules! trials {
    ($($test:path,)*) => { vec![$(trial(stringify!($test), $test)),*] };
}

pub(crate) fn all() -> Vec<Trial> {
    trials![
        field::arithmetic_agrees_with_another_library,
        two_yeses::tests::agrees_with_the_library,
        two_yeses::tests::sums_every_number_of_terms,
        recover::finds_every_key_of_random_signatures_by_itself,
        recover::agrees_on_numbers_at_and_beyond_their_bounds,
        recover::agrees_where_a_point_is_added_to_itself_or_its_opposite,
        recover::agrees_on_factors_and_halves_that_a_forger_would_choose,
        recover::a_claim_without_a_key_leaves_the_other_places_alone,
    ]
}

fn trial(name: &str, test: fn(Vectors)) -> Trial {
    let vectors = Vectors::detect();
    let run = move || vectors.map(test).ok_or("this processor has no AVX-512 IFMA".into());
    Trial::test(name, run).with_ignored_flag(vectors.is_none())
}
