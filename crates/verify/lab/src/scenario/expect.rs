//! The `[expect]` table.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};
use toml::{Table, Value};

/// The values that a report's field may have, ends included.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Bound {
    /// The least.
    pub min: Option<f64>,
    /// The most.
    pub max: Option<f64>,
}

impl Bound {
    /// Whether `value` is within it.
    pub fn admits(&self, value: f64) -> bool {
        self.min.is_none_or(|min| value >= min) && self.max.is_none_or(|max| value <= max)
    }

    fn read(value: &Value) -> Option<Self> {
        let Value::Table(ends) = value else { return Some(Self { min: None, max: Some(number(value)?) }) };
        let (min, max) = (ends.get("min").and_then(number), ends.get("max").and_then(number));
        let bound = Self { min, max };
        let all_understood = !ends.is_empty() && ends.len() == min.iter().chain(&max).count();
        (all_understood && min.is_none_or(|min| bound.admits(min))).then_some(bound)
    }
}

impl fmt::Display for Bound {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.min, self.max) {
            (Some(min), Some(max)) if min == max => write!(f, "exactly {min}"),
            (Some(min), Some(max)) => write!(f, "from {min} to {max}"),
            (Some(min), None) => write!(f, "at least {min}"),
            (None, Some(max)) => write!(f, "at most {max}"),
            (None, None) => write!(f, "anything"),
        }
    }
}

fn number(value: &Value) -> Option<f64> {
    value.as_float().or(value.as_integer().map(|whole| whole as f64)).filter(|number| !number.is_nan())
}

/// Bounds, by the dotted path of a report's field.
#[derive(Debug, Clone, Default, PartialEq, Deserialize)]
#[serde(try_from = "Table")]
pub struct Expectations(pub BTreeMap<String, Bound>);

impl TryFrom<Table> for Expectations {
    type Error = String;

    fn try_from(table: Table) -> Result<Self, String> {
        let mut bounds = Self::default();
        table.iter().try_for_each(|(field, value)| bounds.add(field.clone(), value))?;
        Ok(bounds)
    }
}

impl Expectations {
    /// A dotted key without quotes arrives as tables within tables.
    fn add(&mut self, field: String, value: &Value) -> Result<(), String> {
        if let Value::Table(inner) = value
            && !(inner.is_empty() || inner.contains_key("min") || inner.contains_key("max"))
        {
            return inner.iter().try_for_each(|(key, value)| self.add(format!("{field}.{key}"), value));
        }
        let bound = Bound::read(value)
            .ok_or_else(|| format!("{field} must be a number, or {{ min = .., max = .. }} in that order"))?;
        self.0.insert(field, bound);
        Ok(())
    }
}
