// The live page. These files are served as they are, from inside the binary: see crates/app/node/src/rpc/live_page.rs.

import { startControls } from './controls.js'
import { Figures } from './figures.js'
import { showGroups } from './groups.js'
import { startInspector } from './inspector.js'
import { Lanes } from './lanes.js'
import { Model } from './model.js'

const model = new Model()
const [lanes, figures] = [new Lanes(model), new Figures()]

await new Promise((known) => {
  model.follow(() => {
    showGroups(model)
    if (model.isLost) return
    figures.show(model)
    known()
  })
})
startInspector(model, lanes)
await startControls(model)
