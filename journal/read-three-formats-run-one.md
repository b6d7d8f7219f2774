# Read three old formats, and run only one

**Problem.** Format 10 was decided by 26 private constants in 10 crates, and about 33 branches let a node run in format 9, or beside 0.2.0. A network that stayed there kept bugs that lose data (known issue 78).
The branches also hid a gap in the checks: the simulator and six tests used the override of 0.2.0, which needs no confirmation. So today's override had only a few stories of its own, and no seed ever ran it. Format 11 would have added a third way to each branch.

## Options

| option | verdict |
| --- | --- |
| Keep running in every format. | Each release multiplies the cases, and 78 can never end: format 9 must behave as 0.2.0 did. |
| Take 9 out of the list of formats. | A log names its formats, so a node would panic on replaying an old one. |
| Let a node switch its network by itself when it finds format 9. | A switch is signed by the operator, since it cannot be undone. |
| **Two bounds: read from 8, run from 10.** | Chosen. |

The price is that a network of format 9 stops for its upgrade, or goes by way of 0.3.0.

A stopped network needs no new mechanism. `admin switch-format` saves the next revision as ever, and does not wait for nodes. Each leader commits a newer file before it serves, so no command of format 10 precedes the switch in a log.
The command cannot see a node of 0.2.0, which shares no protocol with it. That is safe, since such a node cannot talk to the new ones either. `restore` keeps a backup's format if it is 10, so that restoring is no hidden point of no return.

## Heads

A group's head and an EVM engine's were each read by trying three shapes in turn, and a witness stored one field by writing a mark twice. From format 11 both begin with ten bytes that are no valid number, and then their format.
Older heads only ever grew at their ends, so one reader now takes fields for as long as there are bytes.

The role is told its format as it opens, and at each revision. Before, it was told before each of its own commands, so a restored EVM engine answered by format 9's rules until then, and said that a retired issuer could mint.
A logged network file that could not be parsed meant "format 9, no archives", and now stops the node.

## A stricter rule of form

Replicas replay `VerifyAndSave` through `check_form`, so any stricter rule there would drop an acknowledged single from an old log. A frozen copy for old entries would be the same logic twice, and receipts and the indexer need the old verdicts too.
So `check_form` itself is frozen, and a test holds the digest of its verdicts on 50,000 drawn bundles. New rules go into `check_new`. A home leaves such a bundle out of its log, and refuses it only if the id is still unknown once that entry is applied.
That ends [the empty name in `accepts`](bugs/an-applied-bundle-called-invalid.md).

## Proof

With `sim --format 10 --traces`, 38 of seeds 0 to 47 have the same trace before and after the deletion. Each of the other 10 runs an override, which is now prepared, renewed and confirmed. All 48 pass.
The specimens of formats 8, 9 and 10 give the same answers.

Tests that used format 9 to lose a single now damage its tail: in the simulator as a gateway gives it back (`--damaged-tails`), and on real processes on the gateways' disks.
