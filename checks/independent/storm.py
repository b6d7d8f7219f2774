"""The trial of faults that the promises must survive: a storm, failovers one at a time, and a new builder group."""
import mutations
import promises
import timing
import wallets

SHARE_OF_RATE = 1
SAFETY, TIMING = [], []
LIES = [(check, getattr(mutations, check.__name__)) for check in promises.SAFETY + timing.TIMING if check is not promises.recovers]
LIES += [(promises.certificates, mutations.forged_certificate), (promises.never_half, mutations.status_names_another_link),
         (promises.never_half, mutations.status_names_another_height), (promises.receipts, mutations.receipt_of_another_link),
         (promises.honest_failure, mutations.a_covered_single_is_held), (promises.unknown_only_if_missed, mutations.a_new_home_stays_unknown),
         (promises.unknown_only_if_missed, mutations.a_home_is_unknown_in_an_array), (promises.honest_failure, mutations.too_busy_for_a_transfer)]


def extra_traffic(clients, _network, outsider, faults):
    return [clients.flood(outsider([]), faults), clients.crowd(faults), wallets.relays(clients, faults), clients.ask_for_receipts(faults), clients.watch_revisions(faults)]


async def harm(nemesis, clients, options):
    await nemesis.storm(options.seed, options.seconds)
    await nemesis.failovers(options.seed, options.seconds / 2)
    clients.life_s = 598  # Only bundles that live nearly as long as any may can soon be a new builder group's.
    await nemesis.growth(options.seed)


notes = wallets.notes
