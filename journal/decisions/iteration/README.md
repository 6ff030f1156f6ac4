# An iteration of `recon`

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-cheaper-codec](a-cheaper-codec.md) | The codec is built for each vector width and codes each row against the one above. Six percent of the bytes is out of reach at this accuracy | 0.6.0 | stands |
| [a-width-for-each-piece](a-width-for-each-piece.md) | Over sockets each piece of 128 values gets only the bits that its plane's allowed error needs, which saves 30 to 45% of the bytes | 0.4.0 | stands |
| [bands](bands.md) | A state in memory is one band | 0.2.0 | stands |
| [between-two-steps](between-two-steps.md) | Even out the misses among the planes' owners | 0.1.0 | Replaced: Its verdict on pipelines, by [deciding-early](deciding-early.md) |
| [bytes-in-memory](bytes-in-memory.md) | Count bytes, not arithmetic | 0.1.0 | Replaced: Its 16-bit route, by [one-path](one-path.md) |
| [deciding-before-data-moves](deciding-before-data-moves.md) | Decide on hits from sketches, before any plane is made | 0.1.0 | Replaced: Its routes, by [one-path](one-path.md) |
| [deciding-early](deciding-early.md) | Plan misses an iteration early, and let a tenth be late | 0.2.0 | Replaced: Its bands, by [bands](bands.md) |
| [exchange](exchange.md) | How planes move in shared memory and over sockets | 0.1.0 | Replaced: Its halos, by [halos](halos.md); its routes, by [one-path](one-path.md) |
| [fewer-instructions](fewer-instructions.md) | With a narrow state, instructions count again, so the inner loops have fewer | 0.4.0 | Replaced: Its account of the limit, by [the-limit-on-32-cores](the-limit-on-32-cores.md) |
| [final-figures-on-machines](final-figures-on-machines.md) | What 16 and 64 machines say of the finished engine, and the limits that stop its targets | 0.4.0 | stands |
| [halos](halos.md) | Neighbours swap one rounded row | 0.1.0 | Replaced: Its detours, by [one-path](one-path.md). Its widths, by [on-many-machines](on-many-machines.md) |
| [hits-left-in-place](hits-left-in-place.md) | Verify a result where it lies, and don't copy it | 0.1.0 | Replaced: In `recon`, by [small-state](small-state.md). It stands for users' split operators |
| [incremental-gradient](incremental-gradient.md) | One machine keeps its gradient and convolves only steps, in half floats, in place of hits and a race against the clock | 0.6.0 | stands |
| [near-misses](near-misses.md) | A miss travels as a few bits of difference | 0.1.0 | Replaced: Its routes, by [one-path](one-path.md) |
| [on-many-machines](on-many-machines.md) | On 16 to 441 machines, send fewer bytes and drop slow machines together | 0.4.0 | stands |
| [one-machine-against-its-roofline](one-machine-against-its-roofline.md) | One machine is 1.3 times as fast as 0.5.0 at 1024²×256 and 3.1 times on a thin slab; instructions and memory rule out 2 and 4 | 0.6.0 | stands |
| [one-path](one-path.md) | Two routes over one table, one codec and one exchange | 0.2.0 | stands |
| [seams](seams.md) | TV works out the seams between its tiles first, in place of copying their rims; the passes are at three quarters of the memory's roofline | 0.6.0 | stands |
| [shares-by-speed](shares-by-speed.md) | Rows and planes follow the nodes' cores at first, and then their measured speed, by moves between two iterations | 0.6.0 | stands |
| [slow-machines](slow-machines.md) | Drop a lasting straggler, and don't move its rows | 0.1.0 | Replaced: For nodes whose work is slow, by [shares-by-speed](shares-by-speed.md); its lateness, by the last section |
| [small-state](small-state.md) | A cached solve keeps 7 bytes a voxel | 0.2.0 | Replaced: Its guard, by [one-rule](../reuse/one-rule.md) |
| [squared-counts](squared-counts.md) | A narrow volume holds square roots, and held inputs lie on a grid; that halves the narrow state's error, so regular chips stay narrow | 0.4.0 | stands |
| [stepped-codes](stepped-codes.md) | Planes cross links as multiples of a scheduled step, less a guess from their trend, in Rice's code, which halves their bytes | 0.6.0 | Replaced: Its coder, checksum and first steps, by [a-cheaper-codec](a-cheaper-codec.md), and its probe of the links, by [one-form-for-each-epoch](../reuse/one-form-for-each-epoch.md) |
| [the-convolution](the-convolution.md) | Rows first, a block's tiles together, and a work array of 16 bits for changes; what limits a convolution on Zen 3 | 0.6.0 | stands |
| [the-limit-on-32-cores](the-limit-on-32-cores.md) | Idle threads share the last planes and verify the total; fusing the gradient step with TV gained nothing | 0.4.0 | stands |
| [where-the-time-goes](where-the-time-goes.md) | The full job's time on 64 machines, phase by phase, beside the least that they could need | 0.6.0 | stands |
