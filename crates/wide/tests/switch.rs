//! The operator's switch, which each process reads once.

use std::{env, process::Command};

use sb_wide::{Claim, recover_ordinary};

const SWITCH: &str = "SUPERBUILDER_PORTABLE_SIGNATURES";

/// Runs itself again with the switch set.
#[test]
fn the_vector_code_can_be_turned_off() {
    if env::var(SWITCH).is_ok_and(|value| value == "1") {
        let mut signature = [0; 64];
        (signature[31], signature[63]) = (1, 1);
        let claim = Claim { digest: [7; 32], signature, is_odd: false };
        assert!(claim.recover().is_some());
        assert_eq!(recover_ordinary(&[claim; 8]), [None; 8]);
    } else {
        let output = Command::new(env::current_exe().unwrap()).env(SWITCH, "1").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
    }
}
