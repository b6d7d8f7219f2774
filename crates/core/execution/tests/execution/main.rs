//! The rules of the four kinds as tables, and rule 2 as a property.

mod authority;
mod books;
mod cap;
mod carts;
mod marketplace;
mod money;
mod plans;
mod refusals;
mod rule_two;
mod sales;
mod steps;
mod ticketing;
