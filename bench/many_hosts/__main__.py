"""Runs a scenario on many hosts, strikes whole hosts and sites, audits the run and says where its time went.

`run` does all of that. The other commands are its steps, for machines that you reach in some other way.
See docs/reference/scenarios.md.
"""

import argparse
import subprocess
import sys
from pathlib import Path

import remote
import steps
from account import account
from layout import lay_out
from plan import Plan, Trial


def parse() -> argparse.Namespace:
    def names(text: str) -> list[str]:
        return text.split(",")

    def absolute(text: str) -> Path:
        return Path(text).absolute()

    program, planned, laid_out, own, timed = (argparse.ArgumentParser(add_help=False) for _ in range(5))
    program.add_argument("--binary", type=absolute, default="target/release/superbuilder", help="default: %(default)s")
    planned.add_argument("plan", type=Path, help="such as bench/many_hosts/cloud.toml")
    planned.add_argument("--site", action="append", required=True, metavar="NAME=HOST,...", help="the first has all the leaders")
    planned.add_argument("--drivers", type=names, required=True, metavar="HOST,...", help="the first also makes the audit")
    planned.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="overrides one value of the scenario")
    planned.add_argument("--rate-factor", type=float, default=1, metavar="X", help="multiplies every rate")
    planned.add_argument("--out", type=Path, required=True, metavar="FOLDER", help="a new folder")
    laid_out.add_argument("trial", type=Path, help="the folder that `lay-out` made")
    own.add_argument("--work", type=absolute, required=True, metavar="FOLDER", help="this machine's data, the same for all its steps")
    timed.add_argument("machine", help="as it was given to `lay-out`")
    timed.add_argument("--start-at", type=int, required=True, metavar="SECONDS", help="since 1970, and the same on all machines")

    parser = argparse.ArgumentParser("many_hosts", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, about: str | None, *parents: argparse.ArgumentParser) -> argparse.ArgumentParser:
        return commands.add_parser(name, help=about, description=about, parents=list(parents))

    whole = command("run", "Does all the steps below. The exit status is 1 if the run missed a bound or a promise.", planned, program)
    whole.add_argument("--reach", default="ssh {}", metavar="PREFIX", help="runs a shell command on the machine {}; default: %(default)s")
    whole.add_argument(
        "--work", default="/var/tmp/superbuilder", metavar="FOLDER", help="a whole path on each machine; default: %(default)s"
    )
    whole.add_argument("--lead-s", type=int, default=45, metavar="SECONDS", help="for the drivers to sign ahead; default: %(default)s")
    command("lay-out", "Makes a folder with all that the machines need.", planned, program)
    command("serve", steps.serve.__doc__, laid_out, own, program).add_argument("machine", help="as it was given to `lay-out`")
    command("wait", steps.wait.__doc__, laid_out, own, program)
    command("drive", steps.drive.__doc__, laid_out, timed, own, program)
    command("watch", steps.watch.__doc__, laid_out, timed, own, program)
    command("audit", steps.audit.__doc__, laid_out, own, program)
    command("stop", steps.stop.__doc__, laid_out, own, program)
    summing = command("account", "Prints where the time went.", laid_out)
    summing.add_argument("results", type=Path, help="a folder with the audit's report.json, and each machine's *samples.json.gz")
    return parser.parse_args()


def laid_out(options: argparse.Namespace, folder: Path) -> Trial:
    plan = Plan.load(options.plan)
    plan.set = ["seed=1", "fault=[]", *plan.set, *options.set]
    sites = {name: hosts.split(",") for name, _, hosts in (site.partition("=") for site in options.site)}
    return lay_out(plan, sites, options.drivers, options.rate_factor, options.binary, folder)


def main(options: argparse.Namespace) -> int:
    if options.command == "lay-out":
        laid_out(options, options.out)
        return 0
    if options.command == "run":
        trial = laid_out(options, options.out / "trial")
        passed = remote.run(remote.Machines(trial, options.reach, options.work, options.out), options.binary, options.lead_s)
        (options.out / "account.md").write_text(told := account(trial, options.out))
        print(told)
        return 0 if passed else 1
    trial = Trial.load(options.trial)
    if options.command == "account":
        print(account(trial, options.results))
        return 0
    options.work.mkdir(parents=True, exist_ok=True)
    match options.command:
        case "serve":
            steps.serve(trial, options.machine, options.binary, options.work)
        case "wait":
            steps.wait(trial, options.binary, options.work)
        case "drive":
            steps.drive(trial, options.machine, options.start_at, options.binary, options.work)
        case "watch":
            steps.watch(trial, options.machine, options.start_at, options.work)
        case "audit":
            steps.audit(trial, options.binary, options.work)
        case "stop":
            steps.stop(options.work)
    return 0


if __name__ == "__main__":
    try:
        raise SystemExit(main(parse()))
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        print(f"error: {error}", file=sys.stderr)
        raise SystemExit(2) from error
