//! The operator adds a ledger of our kind to a running network.

use std::{fs, process::Command, thread::sleep, time::Duration};

use sb_node::HostFolder;

#[test]
fn a_ledger_of_our_kind_is_added_with_our_policy_and_one_of_a_misspelt_kind_is_not() {
    let folder = tempfile::tempdir().unwrap();
    let command = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_parking"));
        command.args(arguments.split(' ')).args(["--parent", &std::process::id().to_string()]);
        command.env("SUPERBUILDER_OPERATOR", "operator").current_dir(&folder);
        command
    };
    let succeeds = |arguments| command(arguments).status().unwrap().success();
    // A loopback address of its own, so that its ports are free.
    let address = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
    let description = format!(
        "issuer = '0x{}'\nnetwork = {{ ledgers = {{ payments = 1 }}, replicas = 1 }}\n\
         [[host]]\nname = 'only'\naddress = '{address}'",
        "22".repeat(20)
    );
    fs::write(folder.path().join("town.toml"), description).unwrap();
    assert!(succeeds("init town.toml --out ."));
    let mut host = command("host hosts/only --found").spawn().unwrap();
    let all_is_well = || (0..600).map(|_| sleep(Duration::from_millis(100))).any(|()| succeeds("status"));
    assert!(all_is_well());

    assert!(!succeeds("admin add-ledger garage-0 --kind praking --replicas 1 --patience-s 1"));
    assert!(succeeds("admin add-ledger garage-0 --kind parking --replicas 1 --patience-s 60"));
    assert!(all_is_well());

    // Only our policy has that key.
    for (node, is_ours) in [("payments-0", false), ("garage-0", true)] {
        let path = HostFolder::at(&folder.path().join("hosts/only"))
            .config_file(format!("{node}/0").parse().unwrap());
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config.insert("policy".into(), toml::toml! { arrivals_per_block = 1 }.into());
        fs::write(path, config.to_string()).unwrap();
        assert_eq!(command(&format!("admin reload {node}")).status().unwrap().success(), is_ours, "{node}");
    }
    host.kill().unwrap();
    host.wait().unwrap();
}

/// A builder group's replicas run those rules, so two that were restarted on other ones would stop it or outvote the third.
#[test]
fn a_program_that_replaces_the_rules_of_a_built_in_kind_starts_no_node() {
    let is_refused = |kind| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_careless-parking"));
        let output =
            command.args(["node", "--config", "none.toml"]).env("CARELESS_KIND", kind).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("replaces the rules of the built-in kind")
    };
    assert_eq!(["payments", "ticketing", "parking", "garage"].map(is_refused), [true, true, false, false]);
}
