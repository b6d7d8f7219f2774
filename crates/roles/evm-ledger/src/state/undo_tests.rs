use std::panic::catch_unwind;

use sb_protocol::wire;

use super::*;

/// A part is open at block 0, and singles have since changed so many slots.
fn after_changes(slots: u64) -> Undo {
    let mut undo = Undo::new(0, false);
    let block = Arc::make_mut(&mut undo.blocks[0]);
    (0..slots)
        .for_each(|slot| block.slots.note((Address::ZERO, U256::from(slot)), U256::ONE, Author::Singles));
    undo.close_block(&[0], |number| Some(BlockTime { number, timestamp: 0 }));
    undo
}

#[test]
fn no_checkpoint_is_made_of_an_old_value_that_has_changed_in_memory() {
    let mut slots = after_changes(2).blocks[0].slots.clone();
    slots.note((Address::ZERO, U256::ZERO), U256::MAX, Author::Parts);
    let bytes = wire::encode(&slots);
    slots = wire::decode(&bytes).unwrap();
    assert_eq!(wire::encode(&slots), bytes);

    slots.values.values_mut().take(1).for_each(|it| it.value ^= U256::ONE);

    assert!(catch_unwind(|| wire::encode(&slots)).is_err());
    assert!(catch_unwind(|| Overwritten::default().absorb(slots)).is_err());
}

// Known issue 87, as is the next. Journal: journal/bugs/403-finalized-reads-and-long-receipts.md.
#[test]
#[should_panic(expected = "the way back is dropped")]
fn the_finalized_state_is_kept_though_over_a_million_values_change() {
    let undo = after_changes(1_000_001);
    assert!(undo.oldest() == 0 || !undo.pinned.is_empty(), "the way back is dropped");
}

#[test]
#[should_panic(expected = "the way back is dropped")]
fn the_finalized_state_is_in_a_checkpoint_though_over_250_000_values_change() {
    assert!(after_changes(250_001).back_to(0).is_some(), "the way back is dropped");
}
