use sb_protocol::{Address, Bundle, BundleId, Name, Salt, Signature, Step, wire};

use super::*;
use crate::{Command, SheetsFor, state::command::has_sheets};

fn bundles(count: u8) -> Vec<Arc<CheckedBundle>> {
    let bundle = |number: u8| {
        let step = Step::transfer(Name::new("cash"), Address([number; 20]), Address([9; 20]), 1 << number);
        let steps = vec![step; usize::from(number % 3) + 1];
        let bundle = Bundle { network: Name::new("test"), steps, expires_at: 7, salt: Salt([number; 8]) };
        Arc::new(CheckedBundle::new(BundleId([number; 32]), bundle, [Signature([number; 65])].into()))
    };
    (0..count).map(bundle).collect()
}

#[test]
fn a_logged_sheet_gives_the_same_bundles_to_a_follower() {
    let all = bundles(9);
    let sheets = vec![Sheet::of(all[..7].to_vec()), Sheet::of(all[7..].to_vec())];
    let entry = Bytes::from(Command::<()>::Sheets(sheets, SheetsFor::Save { verified: 3 }).entry(1234));

    let Ok((1234u64, Command::<()>::Sheets(sheets, _))) = wire::decode(&entry) else { panic!("not sheets") };
    assert!(sheets.iter().flat_map(|sheet| sheet.bundles()).eq(&all));
    assert!(has_sheets(&entry) && !has_sheets(&Command::<()>::Save(all).entry(1234)));
}

#[test]
fn only_what_is_kept_is_covered_and_whole_sheets_are_not_made_again() {
    let all = bundles(8);
    // The bundle between them is a copy, which has needed no check.
    let made = [0..3, 3..3, 4..6, 6..8].map(|rows| Sheet::of(all[rows].to_vec()));
    for kept in 0..1u32 << all.len() {
        let kept =
            Vec::from_iter((0..).zip(&all).filter(|(at, _)| kept >> at & 1 == 1).map(|it| it.1.clone()));
        let sheets = Sheet::covering(&kept, &made);
        assert!(sheets.iter().flat_map(|sheet| sheet.bundles()).eq(&kept));
        for sheet in &made {
            let is_whole = !sheet.bundles().is_empty() && sheet.bundles().iter().all(|it| kept.contains(it));
            assert_eq!(sheets.iter().any(|it| Arc::ptr_eq(it, sheet)), is_whole);
        }
    }
}
