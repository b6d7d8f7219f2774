use alloy_primitives::{Address, B256, U256, bytes};
use sb_eth::{
    Money, Settings,
    genesis::{self, Account, Entry, Writer},
};

fn read(text: impl AsRef<[u8]>) -> Result<(Settings, Vec<Entry>), String> {
    let mut entries = Vec::new();
    let settings = genesis::read(text.as_ref(), |entry| entries.push(entry)).map_err(|it| it.to_string())?;
    Ok((settings, entries))
}

#[test]
fn what_is_written_is_read_back_by_us_and_by_alloy() {
    let token =
        Account { address: Address::repeat_byte(1), nonce: 1, code: bytes!("6000"), ..Account::default() };
    let user = Account { address: Address::repeat_byte(0xab), balance: U256::from(7), ..Account::default() };
    let settings = Settings {
        base_fee: 0,
        coinbase: Address::repeat_byte(3),
        timestamp: 9,
        extra_data: bytes!("beef"),
        money: Some(Money { token: token.address, scale: U256::from(10u128.pow(30)) }),
        issuer: None,
        deployers: vec![user.address],
        state_cap_bytes: 12_345,
    };
    let (key, value) = (U256::MAX, U256::from(5));
    let mut writer = Writer::new(Vec::new(), &settings).unwrap();
    writer.account(&token, [(key, value), (U256::ONE, U256::ZERO)]).unwrap();
    writer.account(&user, []).unwrap();
    let text = writer.finish().unwrap();

    let stock: alloy_genesis::Genesis = serde_json::from_slice(&text).unwrap();
    assert_eq!((stock.base_fee_per_gas, stock.config.osaka_time, stock.alloc.len()), (Some(0), Some(0), 3));
    assert_eq!(stock.alloc[&token.address].storage.as_ref().unwrap()[&B256::from(key)], B256::from(value));

    let slot = Entry::Slot { address: token.address, key, value };
    let entries =
        vec![Entry::Account(Account::predeploy()), slot, Entry::Account(token), Entry::Account(user)];
    assert_eq!(read(&text), Ok((settings, entries)));
}

#[test]
fn a_genesis_that_was_made_for_geth_is_taken_as_it_is() {
    let text = concat!(
        "\u{feff}",
        r#"{"alloc": {
            "7df9a875a174b3bc565e6424a0050ebc1b2d1d82": {"balance": "300000"},
            "0x0000000000000000000000000000000000000002": {"balance": "0x0", "code": null, "storage": null},
            "0x0000000000000000000000000000000000000abc": {"storage": {"0x1": "0x22"}, "code": "0x00", "balance": 0}
        }, "config": {"chainId": 1337, "clique": {"period": 5}}, "difficulty": "1", "baseFeePerGas": null}"#
    );
    let (settings, entries) = read(text).unwrap();
    assert_eq!(settings, Settings::default());
    let [Entry::Account(user), Entry::Slot { key, value, .. }, Entry::Account(_), last] = &entries[..] else {
        panic!("{entries:?}");
    };
    assert_eq!([user.balance, *key, *value], [300_000, 1, 0x22].map(U256::from));
    assert_eq!(*last, Entry::Account(Account::predeploy()));
}

#[test]
fn a_bad_genesis_is_refused_with_its_line_and_cause() {
    let some = "\"0x00000000000000000000000000000000000000aa\"";
    let alloc = |accounts: &str| format!("{{\"alloc\": {{\n\n{}}}}}", accounts.replace("SOME", some));
    let ours = |fields: &str| {
        format!(
            "{{\"alloc\": {{}},\n\n\"config\": {{\"superbuilder\": {{{}}}}}}}",
            fields.replace("SOME", some)
        )
    };
    let most = format!(r#"{{"balance": "{:#x}"}}"#, U256::MAX);
    for (text, cause) in [
        (alloc(r#""0x12": {}"#), "0x12 is no address"),
        (alloc(r#""0x7DF9a875a174b3bc565e6424a0050ebc1b2d1d82": {}"#), "mistyped"),
        (alloc("SOME: {}, SOME: {}"), "is listed twice"),
        (alloc(r#"SOME: {"balanse": "1"}"#), "unknown field `balanse`"),
        (alloc(r#"SOME: {"balance": "1", "balance": "2"}"#), "duplicate field `balance`"),
        (alloc(r#"SOME: {"balance": "-1"}"#), "a whole number"),
        (alloc(r#"SOME: {"balance": "1e18"}"#), "a whole number"),
        (alloc(r#"SOME: {"balance": 100000000000000000000}"#), "in quotes if it is large"),
        (alloc(r#"SOME: {"nonce": "0x100000000"}"#), "does not fit in 32 bits"),
        (alloc(r#"SOME: {"code": "0x123"}"#), "not hexadecimal"),
        (alloc(r#"SOME: {"code": "0xef0100"}"#), "EIP-7702"),
        (alloc(r#"SOME: {"storage": {"0x1": "0x1"}}"#), "has storage but no code"),
        (alloc(r#"SOME: {"code": "0x00", "storage": {"0x1": "0x0", "0x01": "0x2"}}"#), "is listed twice"),
        (alloc(r#"SOME: {"code": "0x00", "storage": {"0xg": "0x1"}}"#), "0xg is not up to 32 bytes"),
        (alloc(r#""0x0000000000000000000000000000000000005b00": {}"#), "the ledger's own contract"),
        (alloc(&format!(r#"SOME: {most}, "{}": {most}"#, Address::ZERO)), "add up to 2^256"),
        (alloc("SOME: {"), "EOF"),
        (ours(r#""money": SOME"#), "has no code"),
        (ours(r#""money": SOME, "moneyScale": 0"#), "at least 1"),
        (ours(r#""deployer": []"#), "unknown field `deployer`"),
        ("{\n\n\"timestamp\": 1800000000000}".into(), "does not fit in 32 bits"),
        ("{\n\n\"allocs\": {}}".into(), "unknown field `allocs`"),
        ("{\n\n}".into(), "missing field `alloc`"),
        ("{\"alloc\": {}}\n\n{}".into(), "trailing characters"),
    ] {
        let error = read(&text).expect_err(&text);
        assert!(error.contains(cause) && error.contains("at line 3 "), "{text}: {error}");
    }
}

#[test]
fn an_issuer_brings_the_authority_whether_or_not_the_file_lists_it() {
    let [issuer, other] = [4, 5].map(Address::repeat_byte);
    let settings = Settings { issuer: Some(issuer), ..Settings::default() };
    let listed = String::from_utf8(Writer::new(Vec::new(), &settings).unwrap().finish().unwrap()).unwrap();
    let (settings_read, entries) = read(listed.as_bytes()).unwrap();
    assert_eq!((&settings_read, entries.last()), (&settings, Some(&Entry::Account(Account::authority()))));
    let unlisted = format!(r#"{{"config": {{"superbuilder": {{"issuer": "{issuer}"}}}}, "alloc": {{}}}}"#);
    assert_eq!(read(unlisted.as_bytes()), Ok((settings, entries)));
    let at_odds = listed.replacen(&issuer.to_string(), &other.to_string(), 1);
    assert!(read(at_odds.as_bytes()).unwrap_err().contains("must have only the `issuer`"));
}

#[test]
fn a_genesis_may_be_in_utf_16() {
    let text = "\u{feff}{\"alloc\": {}, \"baseFeePerGas\": 7}";
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let file = Vec::from_iter(text.encode_utf16().flat_map(order));
        assert_eq!(sb_eth::genesis::read(&file[..], drop).unwrap().base_fee, 7);
    }
}

#[test]
fn what_would_not_work_as_on_ethereum_is_refused_by_name_but_an_existing_ledger_still_opens() {
    let history =
        r#"{"alloc": {"0x0000F90827F1C53a10cb7A02335B175320002935": {"balance": "0", "code": "0x00"}}}"#;
    for (text, name) in [
        (r#"{"number": "0x5", "alloc": {}}"#, "`number`"),
        (r#"{"config": {"chainId": 1337}, "alloc": {}}"#, "`config.chainId` is 1337"),
        (history, "EIP-2935"),
    ] {
        assert!(genesis::check(text.as_bytes(), 7, u64::MAX).unwrap_err().to_string().contains(name));
        assert!(read(text).is_ok());
    }
    assert!(
        genesis::check(&br#"{"number": "0x0", "config": {"chainId": 7}, "alloc": {}}"#[..], 7, 0).is_ok()
    );
}

#[test]
fn a_timestamp_in_the_future_is_refused_by_name_but_an_existing_ledger_still_opens() {
    let file = &br#"{"timestamp": 1800000060, "alloc": {}}"#[..];
    let refusal = sb_eth::genesis::check(file, 7, 1_800_000_000).unwrap_err().to_string();
    assert!(refusal.contains("`timestamp` is 60 s in the future"), "{refusal}");
    assert!(
        sb_eth::genesis::check(file, 7, 1_800_000_060).is_ok() && sb_eth::genesis::read(file, drop).is_ok()
    );
}
