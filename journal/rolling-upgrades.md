# A design for upgrades with no stop

Nothing here is built.

## The problem

Members of different protocols refuse each other, so an upgrade stops the cluster. The rule exists because Protobuf skips a field that it doesn't know. An earlier node
that ignored a removal mark would give a wrong answer, and an earlier controller that ignored a new list of files would delete them.

## Options

| Option | Verdict |
|---|---|
| Stop the cluster | Today's rule. It needs no code for earlier messages |
| Let each pair of members agree on features | A request passes through mergers, and a file is read by nodes that its writer never met. So the agreement of two proves nothing |
| Restore a backup into a second cluster, and switch | It works today, and needs twice the machines |
| One level for the whole cluster, raised by a commit | Proposed |

## The design

The root gets an *active level*. Release N can work at the levels N-1 and N, and offers both protocols in the handshake. Whatever a member writes or sends is in the active
level's form, and it reads both forms.

1. The operator restarts the members on the new release, one rack at a time. Each restart waits until no shard is short of copies and every witness has caught up.
2. Until the next step, no member has written anything that the earlier release can't read. So any member can go back. A feature that needs the new level is refused, with a message that says so.
3. `shellcube upgrade finish` asks every member which levels it has, and commits the new level. A member that is silent must be removed first, or it will be refused when it returns.
4. Members learn the level as they learn any root. Migrations then run as ordinary changes. There is no way back but a backup.

## What it needs

- **A request carries the level of the version that it reads.** Members hear of the new level at different moments, and a transaction may keep an earlier version open. So a reply takes its form from the request, and not from the node.
- **A change keeps the level at which it began.** Its files are then all of one form.
- **A member refuses a request or a state with a field that it doesn't know.** A forgotten check of the level then causes an error, and never a wrong answer. Gathering already tries another replica after an error.
- **Every encoder takes the level as an argument:** runs, cubes, dictionaries, states, roots and partial answers. The last release's encoders stay for one release, which is the lasting cost.
- **Hashes that route groups between nodes are part of the level,** since two nodes that hash differently would each report half of a group.
- **A gateway is upgraded whole,** with its PostgreSQL and extension. Its sessions end, so clients need a second gateway to reconnect to.

## How it would be tested

The history checker would run through an upgrade, a return to the earlier release, and a second upgrade, with faults. [The simulator](simulator.md) can link only one release, so it
would cover the change of level, and check that nothing of the new form is written before that commit.

The first release that could be reached this way is the one after the release that adds the level. [Removing etcd](without-etcd.md) needs a stop, so it should come no later.
