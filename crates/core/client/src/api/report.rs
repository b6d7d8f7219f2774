//! A bundle's status in JSON.

use std::borrow::Cow;

use sb_protocol::{BundleId, Failure, Name, Reason, Status, WaitingFor};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const UNKNOWN: u16 = 0;
const PRUNED: u16 = 1;
const PENDING: u16 = 100;
const APPLIED: u16 = 200;
const FAILED: u16 = 400;

/// A bundle and its status.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(into = "ReportJson", try_from = "ReportJson")]
pub struct Report {
    /// The bundle.
    pub id: BundleId,
    /// What has become of it.
    pub status: Status,
}

/// A bundle and its status.
#[derive(Default, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
#[schemars(inline)]
struct ReportJson {
    /// The bundle.
    id: BundleId,
    /// As in EIP-5792: 100 pending, 200 applied on all its ledgers, 400 failed with no effect on any.
    /// Outside its ranges, so that neither passes for a failure: 0 not saved so far, and 1 pruned,
    /// which may have been any of them.
    status: u16,
    /// For 0: present, and true, once it never can be saved. Without it, a send that is still on its way may
    /// yet save it.
    #[serde(skip_serializing_if = "Option::is_none")]
    never: Option<bool>,
    /// For 100: what it waits for.
    #[serde(skip_serializing_if = "Option::is_none")]
    waiting_for: Option<WaitingFor>,
    /// For 200, of a single: the height of the block that holds it.
    #[serde(skip_serializing_if = "Option::is_none")]
    height: Option<u64>,
    /// For 200, of any other bundle: the number of its builder group's link. `sb_getPart` gives each part's height.
    #[serde(skip_serializing_if = "Option::is_none")]
    link: Option<u64>,
    /// For 400: why.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<Reason>")]
    reason: Option<Cow<'static, str>>,
    /// For 400: the step that could not run, counting from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    step: Option<u8>,
    /// For 400: that step's ledger.
    #[serde(skip_serializing_if = "Option::is_none")]
    ledger: Option<Name>,
}

impl From<Report> for ReportJson {
    fn from(Report { id, status }: Report) -> Self {
        let bare = |status| Self { id, status, ..Self::default() };
        match status {
            Status::Unknown => bare(UNKNOWN),
            Status::Never => Self { never: Some(true), ..bare(UNKNOWN) },
            Status::Pruned => bare(PRUNED),
            Status::Pending(what) => Self { waiting_for: Some(what), ..bare(PENDING) },
            Status::Applied { at } if id.single_on().is_some() => Self { height: Some(at), ..bare(APPLIED) },
            Status::Applied { at } => Self { link: Some(at), ..bare(APPLIED) },
            Status::Failed(Failure { reason, step, ledger }) => {
                Self { reason: Some(reason.name().into()), step, ledger, ..bare(FAILED) }
            }
        }
    }
}

impl TryFrom<ReportJson> for Report {
    type Error = &'static str;

    fn try_from(json: ReportJson) -> Result<Self, Self::Error> {
        let ReportJson { id, step, ledger, .. } = json;
        let status = match json.status {
            UNKNOWN if json.never == Some(true) => Some(Status::Never),
            UNKNOWN => Some(Status::Unknown),
            PRUNED => Some(Status::Pruned),
            PENDING => json.waiting_for.map(Status::Pending),
            APPLIED => json.height.or(json.link).map(|at| Status::Applied { at }),
            FAILED => json
                .reason
                .as_deref()
                .map(Reason::named)
                .map(|reason| Status::Failed(Failure { reason, step, ledger })),
            _ => None,
        };
        Ok(Self { id, status: status.ok_or("an unknown status, or one without its details")? })
    }
}
