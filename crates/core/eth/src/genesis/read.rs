//! Reads a genesis as a stream. `alloy-genesis` would hold all of it in maps, and one token may have millions of slots.

use std::{
    fmt,
    io::{BufReader, Read},
};

use alloy_primitives::{
    Address, Bytes, U256,
    map::{AddressSet, HashSet},
};
use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, Error, IgnoredAny, MapAccess, Visitor},
};

use super::{
    Account, Entry,
    values::{Addressed, Code, Quantity, Word},
};
use crate::{Money, Settings, authority, payments};

/// geth's fields that mean nothing here. Any other is taken for a slip of the pen.
const IGNORED_FIELDS: &[&str] = &[
    "nonce",
    "gasLimit",
    "difficulty",
    "mixHash",
    "mixhash",
    "number",
    "gasUsed",
    "parentHash",
    "excessBlobGas",
    "blobGasUsed",
    "slotNumber",
];

/// EIP-2935's contract. No ledger stores its blocks' hashes there, so it would give zero for each.
const BLOCK_HASH_HISTORY: Address = alloy_primitives::address!("0000F90827F1C53a10cb7A02335B175320002935");

/// Why a genesis is refused. It prints the cause, the line and the column.
#[derive(Debug, thiserror::Error)]
#[error("the genesis is not valid: {0}")]
pub struct BadGenesis(serde_json::Error);

/// Gives each piece of the opening state to `take`, the predeploy's too, and returns the settings.
///
/// To find repeats, it holds every address, and the keys of one account.
pub fn read(source: impl Read, mut take: impl FnMut(Entry)) -> Result<Settings, BadGenesis> {
    read_from(Box::new(source), &mut take, None).map_err(BadGenesis)
}

/// Checks the genesis of a new ledger with this `chain_id`. Unlike [`read`], which must open existing ones, it refuses what would not work
/// as it does on Ethereum. `now_s` is the Unix time.
pub fn check(source: impl Read, chain_id: u64, now_s: u64) -> Result<Settings, BadGenesis> {
    let settings = read_from(Box::new(source), &mut drop, Some(chain_id)).map_err(BadGenesis)?;
    if settings.timestamp > now_s {
        return Err(BadGenesis(serde_json::Error::custom(format!(
            "`timestamp` is {} s in the future, and block time would stand still until then",
            settings.timestamp - now_s
        ))));
    }
    Ok(settings)
}

fn read_from(
    source: Box<dyn Read + '_>,
    take: &mut dyn FnMut(Entry),
    new_chain_id: Option<u64>,
) -> serde_json::Result<Settings> {
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source);
    let source = BufReader::with_capacity(1 << 16, text);
    let mut json = serde_json::Deserializer::from_reader(source);
    let mut state = State {
        take,
        new_chain_id,
        addresses: Default::default(),
        contracts: Default::default(),
        wei: U256::ZERO,
        authority_slots: Vec::new(),
    };
    let settings = Object(Top(&mut state)).deserialize(&mut json)?;
    json.end()?;
    if !state.addresses.contains(&payments::ADDRESS) {
        (state.take)(Entry::Account(Account::predeploy()));
    }
    state.add_authority(settings.issuer).map_err(serde_json::Error::custom)?;
    Ok(settings)
}

struct State<'a> {
    take: &'a mut dyn FnMut(Entry),
    /// That of its ledger, if none has opened with it yet.
    new_chain_id: Option<u64>,
    addresses: AddressSet,
    contracts: AddressSet,
    /// The sum of the balances.
    wei: U256,
    authority_slots: Vec<Entry>,
}

/// Reads the fields of one kind of JSON object.
trait Fields: Sized {
    type Value;
    const EXPECTED: &str;
    /// What a null in its place means, if one is allowed.
    const NULL: Option<Self::Value> = None;

    fn read<'de, M: MapAccess<'de>>(self, map: M) -> Result<Self::Value, M::Error>;
}

struct Object<F>(F);

impl<'de, F: Fields> DeserializeSeed<'de> for Object<F> {
    type Value = F::Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<F::Value, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de, F: Fields> Visitor<'de> for Object<F> {
    type Value = F::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(F::EXPECTED)
    }

    fn visit_map<M: MapAccess<'de>>(self, map: M) -> Result<F::Value, M::Error> {
        self.0.read(map)
    }

    fn visit_unit<E: Error>(self) -> Result<F::Value, E> {
        F::NULL.ok_or_else(|| E::custom(format!("expected {}, but found null", F::EXPECTED)))
    }
}

/// The name of an object's next field, which must not be among those `seen`.
fn next_field<'de, M: MapAccess<'de>>(
    map: &mut M,
    seen: &mut Vec<String>,
) -> Result<Option<String>, M::Error> {
    let Some(name) = map.next_key::<String>()? else { return Ok(None) };
    if seen.contains(&name) {
        return Err(M::Error::custom(format!("duplicate field `{name}`")));
    }
    seen.push(name.clone());
    Ok(Some(name))
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Config {
    superbuilder: Option<Ours>,
    /// An existing ledger's may be anything.
    chain_id: Option<serde_json::Value>,
}

impl Config {
    fn check_chain_id(&self, chain_id: u64) -> Result<(), String> {
        match &self.chain_id {
            Some(named) if !Quantity::<u64>::deserialize(named).is_ok_and(|it| it.0 == chain_id) => {
                Err(format!(
                    "`config.chainId` is {named}, but the names of the network and the ledger make it {chain_id}: \
                 remove the key, or give it that value"
                ))
            }
            _ => Ok(()),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Ours {
    money: Option<Addressed>,
    money_scale: Option<Quantity<u128>>,
    issuer: Option<Addressed>,
    #[serde(default)]
    deployers: Vec<Addressed>,
    state_cap_bytes: Option<Quantity<u64>>,
}

impl Ours {
    fn fill(self, settings: &mut Settings) -> Result<(), &'static str> {
        settings.money = match (self.money, self.money_scale.map(|it| it.0)) {
            (_, Some(0)) => return Err("`moneyScale` must be at least 1"),
            (None, Some(_)) => return Err("`moneyScale` needs `money`"),
            (token, scale) => token.map(|it| Money { token: it.0, scale: U256::from(scale.unwrap_or(1)) }),
        };
        settings.issuer = self.issuer.map(|it| it.0).filter(|it| !it.is_zero());
        settings.deployers = self.deployers.into_iter().map(|it| it.0).collect();
        settings.state_cap_bytes = self.state_cap_bytes.map_or(settings.state_cap_bytes, |it| it.0);
        Ok(())
    }
}

struct Top<'a, 'b>(&'a mut State<'b>);

impl Fields for Top<'_, '_> {
    type Value = Settings;
    const EXPECTED: &'static str = "a genesis in geth's format";

    fn read<'de, M: MapAccess<'de>>(self, mut map: M) -> Result<Settings, M::Error> {
        let (mut settings, mut seen) = (Settings::default(), Vec::new());
        while let Some(name) = next_field(&mut map, &mut seen)? {
            match name.as_str() {
                "config" => {
                    let config = map.next_value::<Option<Config>>()?.unwrap_or_default();
                    self.0
                        .new_chain_id
                        .map_or(Ok(()), |it| config.check_chain_id(it))
                        .map_err(M::Error::custom)?;
                    config
                        .superbuilder
                        .map_or(Ok(()), |it| it.fill(&mut settings))
                        .map_err(M::Error::custom)?;
                }
                "alloc" => map.next_value_seed(Object(Alloc(self.0)))?,
                "baseFeePerGas" => {
                    let fee = map.next_value::<Option<Quantity<u64>>>()?;
                    settings.base_fee = fee.map_or(settings.base_fee, |it| it.0);
                }
                "coinbase" => settings.coinbase = map.next_value::<Addressed>()?.0,
                // Block time never falls, so a time in milliseconds would stop it for good.
                "timestamp" => settings.timestamp = map.next_value::<Quantity<u32>>()?.0.into(),
                "extraData" | "extradata" => settings.extra_data = map.next_value::<Bytes>()?,
                "number" if self.0.new_chain_id.is_some() => {
                    if map.next_value::<Option<Quantity<u64>>>()?.is_some_and(|it| it.0 > 0) {
                        return Err(M::Error::custom(
                            "`number` must be 0: a ledger starts at block 0, so contracts that have stored later \
                             numbers would not work",
                        ));
                    }
                }
                name if IGNORED_FIELDS.contains(&name) => _ = map.next_value::<IgnoredAny>()?,
                name => return Err(M::Error::custom(format!("unknown field `{name}`"))),
            }
        }
        if !seen.iter().any(|name| name == "alloc") {
            return Err(M::Error::missing_field("alloc"));
        }
        match settings.money.filter(|money| !self.0.contracts.contains(&money.token)) {
            Some(money) => Err(M::Error::custom(format!("the money {} has no code in `alloc`", money.token))),
            None => Ok(settings),
        }
    }
}

struct Alloc<'a, 'b>(&'a mut State<'b>);

impl Fields for Alloc<'_, '_> {
    type Value = ();
    const EXPECTED: &'static str = "accounts by their addresses";

    fn read<'de, M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        while let Some(Addressed(address)) = map.next_key()? {
            if !self.0.addresses.insert(address) {
                return Err(M::Error::custom(format!("the account {address} is listed twice")));
            }
            map.next_value_seed(Object(OneAccount { state: self.0, address }))?;
        }
        Ok(())
    }
}

struct OneAccount<'a, 'b> {
    state: &'a mut State<'b>,
    address: Address,
}

impl Fields for OneAccount<'_, '_> {
    type Value = ();
    const EXPECTED: &'static str = "an account";

    fn read<'de, M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        let Self { state, address } = self;
        let (mut account, mut has_slots) = (Account { address, ..Account::default() }, false);
        let mut seen = Vec::new();
        while let Some(name) = next_field(&mut map, &mut seen)? {
            match name.as_str() {
                "balance" => account.balance = map.next_value::<Quantity<U256>>()?.0,
                "nonce" => {
                    account.nonce = map.next_value::<Option<Quantity<u32>>>()?.map_or(0, |it| it.0.into())
                }
                "code" => account.code = map.next_value::<Option<Code>>()?.map(|it| it.0).unwrap_or_default(),
                "storage" => has_slots = map.next_value_seed(Object(Storage { state, address }))?,
                "secretKey" | "comment" => _ = map.next_value::<IgnoredAny>()?,
                name => return Err(M::Error::unknown_field(name, &["balance", "nonce", "code", "storage"])),
            }
        }
        state.add(account, has_slots).map_err(M::Error::custom)
    }
}

impl State<'_> {
    /// A file need not list the authority. If it does, so that other tools find the same state, the two must agree.
    fn add_authority(&mut self, issuer: Option<Address>) -> Result<(), String> {
        let address = authority::ADDRESS;
        let slot =
            issuer.map(|it| Entry::Slot { address, key: authority::ISSUER, value: authority::word(it) });
        if self.addresses.contains(&address) {
            if slot.is_none_or(|slot| self.authority_slots != [slot]) {
                return Err(format!(
                    "{address} must have only the `issuer`, in slot 0: mend it, or leave it out of `alloc`"
                ));
            }
        } else if let Some(slot) = slot {
            (self.take)(slot);
            (self.take)(Entry::Account(Account::authority()));
        }
        Ok(())
    }

    fn add(&mut self, account: Account, has_slots: bool) -> Result<(), String> {
        let address = account.address;
        let is_readable = address == authority::ADDRESS && account.code[..] == *authority::READABLE_CODE;
        if !is_readable
            && [Account::predeploy(), Account::authority()]
                .iter()
                .any(|own| own.address == address && own.code != account.code)
        {
            return Err(format!("{address} is kept for the ledger's own contract"));
        }
        if self.new_chain_id.is_some() && address == BLOCK_HASH_HISTORY && !account.code.is_empty() {
            return Err(format!(
                "EIP-2935's history of block hashes is not kept: leave {address} out of `alloc`"
            ));
        }
        // Nothing could ever read or clear them, and the account could cease to exist around them.
        if has_slots && account.code.is_empty() {
            return Err(format!("the account {address} has storage but no code"));
        }
        self.wei = self.wei.checked_add(account.balance).ok_or("the balances add up to 2^256 or more")?;
        if !account.code.is_empty() {
            self.contracts.insert(address);
        }
        if !account.is_empty() {
            (self.take)(Entry::Account(account));
        }
        Ok(())
    }
}

struct Storage<'a, 'b> {
    state: &'a mut State<'b>,
    address: Address,
}

impl Fields for Storage<'_, '_> {
    /// Whether any slot has a value.
    type Value = bool;
    const EXPECTED: &'static str = "values by their slots";
    const NULL: Option<bool> = Some(false);

    fn read<'de, M: MapAccess<'de>>(self, mut map: M) -> Result<bool, M::Error> {
        let Self { state, address } = self;
        let (mut keys, mut has_slots) = (HashSet::<U256>::default(), false);
        while let Some(Word(key)) = map.next_key()? {
            if !keys.insert(key) {
                return Err(M::Error::custom(format!("the slot {key:#x} of {address} is listed twice")));
            }
            let Word(value) = map.next_value()?;
            if !value.is_zero() {
                has_slots = true;
                let slot = Entry::Slot { address, key, value };
                state.authority_slots.extend((address == authority::ADDRESS).then(|| slot.clone()));
                (state.take)(slot);
            }
        }
        Ok(has_slots)
    }
}
