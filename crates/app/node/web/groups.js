// Leaders and health: the label of each lane, and the verdict on the whole network.

import { count, find, make, number, setText } from './dom.js'

const MAX_NAMED = 3

export function showGroups(model) {
  document.body.classList.toggle('lost', model.isLost)
  if (model.isLost) return showVerdict('bad', 'no answer from the gateway')
  const { name, slotMs } = model.network
  setText(find('#network'), `${name} · ${count(model.ledgers.length, 'ledger')} · a block every ${slotMs / 1000} s`)

  const states = model.groups.map((group) => ({ group, ...stateOf(model, group) }))
  const list = find('#groups')
  states.map(label).forEach((fresh, lane) => {
    const old = list.children[lane]
    if (!old?.isEqualNode(fresh)) old ? old.replaceWith(fresh) : list.append(fresh)
  })
  while (list.children.length > states.length) list.lastChild.remove()
  showVerdict(...verdictOn(states))
}

function stateOf(model, group) {
  const { leader, pulse } = group.health
  if (model.isStalled(group)) return { tone: 'bad', note: group.isLedger ? 'stalled' : 'no leader' }
  if (leader === null) return { tone: 'warn', note: 'no leader' }
  const note = group.isLedger ? `block ${number(pulse.height)}` : `${number(pulse.pending)} pending`
  return { tone: group.members.every((member) => pulse.healthy.includes(member)) ? 'good' : 'warn', note }
}

function label({ group, tone, note }) {
  const { leader, pulse } = group.health
  const replica = (member) => {
    const isWell = leader !== null && pulse.healthy.includes(member)
    const role = member === leader ? 'leader' : isWell ? 'follower' : 'missing'
    return make(`i.${role}`, { title: `${group.name}/${member}: ${role}` })
  }
  const words = make('div', make('b', group.name), make('small', note))
  const row = make(
    'li',
    { 'data-name': group.name, 'data-tone': tone },
    words,
    make('span.replicas', group.members.map(replica)),
  )
  row.style.setProperty('--colour', group.colour)
  return row
}

function verdictOn(states) {
  const named = (tone) => {
    const names = states.filter((state) => state.tone === tone).map((state) => state.group.name)
    return names.length > MAX_NAMED ? count(names.length, 'group') : names.join(', ')
  }
  const going = states.filter(({ group, tone }) => group.isLedger && tone !== 'bad').length
  if (named('bad')) return ['bad', `${named('bad')} stalled · ${count(going, 'ledger')} carrying on`]
  if (named('warn')) return ['warn', `${named('warn')} degraded`]
  return ['good', 'all healthy']
}

function showVerdict(tone, text) {
  find('#verdict').dataset.tone = tone
  setText(find('#verdict'), text)
}
