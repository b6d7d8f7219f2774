//! Changes to a scenario from the command line.

use toml::{Table, Value};

use super::BadScenario;

/// What `--set` and `--rate-factor` ask for.
#[derive(Debug, Clone, PartialEq)]
pub struct Overrides {
    /// Each `KEY=VALUE`. A stream, event, attack or fault goes by its name or its place from 0:
    /// `traffic.checkout.rate=100`, `fault.0.at_s=3`.
    pub set: Vec<String>,
    /// Multiplies every rate.
    pub rate_factor: f64,
}

impl Default for Overrides {
    fn default() -> Self {
        Self { set: Vec::new(), rate_factor: 1.0 }
    }
}

impl Overrides {
    pub(super) fn set_in(&self, file: &mut Table) -> Result<(), BadScenario> {
        for setting in &self.set {
            let Some((key, text)) = setting.split_once('=') else {
                return Err(BadScenario::new(setting, "--set takes KEY=VALUE"));
            };
            let value = text.trim().parse().unwrap_or_else(|_| Value::String(text.trim().into()));
            let key = key.trim().replace('[', ".").replace([']', '"'], "");
            set(file, &key, value).map_err(|problem| BadScenario::new(key, problem))?;
        }
        Ok(())
    }
}

fn set(table: &mut Table, key: &str, value: Value) -> Result<(), String> {
    let Some((first, rest)) = key.split_once('.') else {
        table.insert(key.into(), value);
        return Ok(());
    };
    match table.entry(first).or_insert_with(|| Table::new().into()) {
        // The keys of `[expect]` have dots of their own.
        Value::Table(bounds) if first == "expect" => {
            bounds.insert(rest.into(), value);
            Ok(())
        }
        Value::Table(inner) => set(inner, rest, value),
        Value::Array(entries) => {
            let (which, rest) = rest.rsplit_once('.').ok_or("names no key of an entry")?;
            set(entry(entries, which).ok_or_else(|| format!("there is no {first} {which}"))?, rest, value)
        }
        _ => Err(format!("{first} has no keys")),
    }
}

fn entry<'a>(entries: &'a mut [Value], which: &str) -> Option<&'a mut Table> {
    let named = entries.iter().position(|entry| entry.get("name").and_then(Value::as_str) == Some(which));
    entries.get_mut(named.or_else(|| which.parse().ok())?)?.as_table_mut()
}
