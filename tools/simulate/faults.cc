#include "simulate/faults.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "cluster/snapshots.h"
#include "simulate/machine/moments.h"
#include "simulate/report.h"

namespace shellcube::simulate {
namespace {

std::function<void()> Together(std::vector<std::function<void()>> tasks) {
  return [tasks = std::move(tasks)] {
    for (const auto& task : tasks) task();
  };
}

std::string NamesOf(const std::set<const Host*>& hosts) {
  return absl::StrJoin(hosts, " ",
                       [](std::string* text, const Host* host) { *text += host->name; });
}

}  // namespace

Faults::Faults(World& world, Referee& referee) : world_(world), referee_(referee) {
  for (auto* machines : {&world.nodes, &world.controllers, &world.gateways, &world.operators}) {
    for (Machine& machine : *machines) machines_.push_back(&machine);
  }
  while (kinds_.size() < 2) {
    for (const Kind kind :
         {&Faults::Kill, &Faults::Pause, &Faults::Isolate, &Faults::Partition, &Faults::SlowLinks,
          &Faults::SlowDisk, &Faults::FillDisks, &Faults::BreakDisk, &Faults::FlipBits,
          &Faults::KillNodes, &Faults::PauseNodes, &Faults::KillAll, &Faults::SpoilDisk,
          &Faults::StopCatalog, &Faults::RewindCatalog, &Faults::Revive, &Faults::EmptyCatalog,
          &Faults::RevokeLeases, &Faults::LoseAnswers}) {
      if (OneIn(3)) kinds_.push_back(kind);
    }
  }
  while (old_disks_.size() < 2) old_disks_[Below(world.nodes.size())] = {{}};
}

void Faults::Run(Time length) {
  std::vector<Thread*> episodes;
  for (const Time end = Now() + length; Now() < end;) {
    Machine& victim = AwaitMoment(Now() + Between(1s, 10s));
    for (auto& [id, copies] : old_disks_) copies.push_back(world_.nodes[id].disk.durable());
    std::vector<Mend> mends;
    for (int count = 1 + Below(3); count > 0; --count, ++report->faults) {
      mends.push_back((this->*AnyOf(kinds_))(OneIn(4) ? AnyMachine() : victim));
    }
    last_change_ = Now();
    const Time lasts = OneIn(2) ? Between(10ms, 8s) : Between(8s, 40s);
    episodes.push_back(Spawn([this, lasts, mend = Together(std::move(mends))] {
      Sleep(lasts);
      mend();
      last_change_ = Now();
    }));
    Sleep(OneIn(3) ? Between(1ms, lasts) : lasts + Between(1ms, 8s));
  }
  std::ranges::for_each(episodes, Join);
}

bool Faults::WasHindered(const Machine& machine, Time since) const {
  const auto found = hindrances_.find(&machine.host);
  return found != hindrances_.end() && (found->second.open > 0 || found->second.ended > since);
}

// Gives the machine that has come to it, which goes no further until the caller waits.
Machine& Faults::AwaitMoment(Time deadline) {
  const auto wanted = static_cast<Moment>(Below(std::to_underlying(Moment::kCount) + 1));
  int skips = Below(wanted == Moment::kCommit ? 2 : wanted <= Moment::kPinsRead ? 4 : 40);
  Machine* found = &AnyMachine();
  at_moment = [&](Moment moment) {
    if (moment != wanted || skips-- != 0) return false;
    found = *std::ranges::find(machines_, &Process::Current().host(),
                               [](Machine* one) { return &one->host; });
    WakeBy(this, Now());
    return true;
  };
  Wait(this, deadline);
  at_moment = nullptr;
  return *found;
}

Machine& Faults::AnyMachine() { return *AnyOf(machines_); }

std::vector<Machine*> Faults::SomeNodes() {
  std::set<std::uint32_t> ids;
  if (OneIn(3)) {
    const auto& holders = referee_.latest().snapshot.root.state().holders();
    ids = {holders.begin(), holders.end()};
  } else {
    for (int count = 2 + Below(3); count > 0; --count) ids.insert(Below(world_.nodes.size()));
  }
  return ids | std::views::transform([&](std::uint32_t id) { return &world_.nodes[id]; }) |
         std::ranges::to<std::vector>();
}

Faults::Mend Faults::Hinder(const Host& host) {
  Hindrance& hindrance = hindrances_[&host];
  ++hindrance.open;
  return [&hindrance] { hindrance = {hindrance.open - 1, Now()}; };
}

Faults::Mend Faults::Disturb(Links::Trouble trouble, bool is_mutual) {
  const std::string what =
      std::format("{} {} {}", NamesOf(trouble.from), is_mutual ? "<->" : "->", NamesOf(trouble.to));
  spdlog::warn("FAULT: {} {}", trouble.most_delay == kNever ? "cut" : "slow", what);
  std::vector<Mend> mends = {[what] { spdlog::warn("MENDED: {}", what); }};
  for (const bool is_way_back : {false, true}) {
    if (is_mutual || !is_way_back) mends.push_back(Links::All().Begin(trouble));
    for (const Host* host : trouble.from) {
      if (trouble.to.contains(&world_.catalog.host)) mends.push_back(Hinder(*host));
    }
    std::swap(trouble.from, trouble.to);
  }
  return Together(std::move(mends));
}

Faults::Mend Faults::Halt(Machine& victim, bool loses_power) {
  spdlog::warn("FAULT: {} {}", victim.host.name, loses_power ? "loses power" : "is killed");
  ++victim.stops;
  victim.host.is_off |= loses_power;
  if (victim.process != nullptr) victim.process->Kill();
  if (loses_power) victim.disk.LosePower();
  return [this, &victim] {
    if (--victim.stops > 0) return;
    spdlog::warn("MENDED: {} starts", victim.host.name);
    victim.host.is_off = false;
    ResetConnections(victim.host);
    if (victim.member.role != net::Role::kAdmin) world_.Start(victim);
  };
}

Faults::Mend Faults::Kill(Machine& victim) { return Halt(victim, OneIn(2)); }

Faults::Mend Faults::Pause(Machine& victim) {
  if (victim.process == nullptr) return [] {};
  spdlog::warn("FAULT: {} is paused", victim.host.name);
  victim.process->Pause();
  return Together({Hinder(victim.host), [process = victim.process] {
                     spdlog::warn("MENDED: {} resumes", process->host().name);
                     process->Resume();
                   }});
}

Faults::Mend Faults::Isolate(Machine& victim) {
  Links::Trouble cut{.from = {&victim.host}};
  const int share = Below(3);  // Of the others, in halves.
  for (const Machine* other : machines_) {
    if (Below(2) < share) cut.to.insert(&other->host);
  }
  if (share == 0 || OneIn(2)) cut.to.insert(&world_.catalog.host);
  if (OneIn(2)) std::swap(cut.from, cut.to);
  return Disturb(std::move(cut), OneIn(2));
}

Faults::Mend Faults::Partition(Machine& /*victim*/) {
  Links::Trouble cut;
  for (const Machine* machine : machines_) (OneIn(2) ? cut.from : cut.to).insert(&machine->host);
  if (!OneIn(3)) (OneIn(2) ? cut.from : cut.to).insert(&world_.catalog.host);
  return Disturb(std::move(cut), !OneIn(4));
}

Faults::Mend Faults::SlowLinks(Machine& victim) {
  Links::Trouble slow{
      .from = {&victim.host}, .to = {&world_.catalog.host}, .most_delay = Between(50ms, 20s)};
  for (const Machine* other : machines_) slow.to.insert(&other->host);
  return Disturb(std::move(slow), true);
}

Faults::Mend Faults::SlowDisk(Machine& /*victim*/) {
  Machine& node = AnyOf(world_.nodes);
  spdlog::warn("FAULT: {} has slow disks", node.host.name);
  return node.disk.SlowDown(Between(100ms, 20s));
}

Faults::Mend Faults::FillDisks(Machine& /*victim*/) {
  std::vector<Mend> mends;
  for (Machine* node : SomeNodes()) {
    spdlog::warn("FAULT: {} has full disks", node->host.name);
    mends.push_back(node->disk.Fill(OneIn(2) ? 0 : Below(20'000)));
  }
  return Together(std::move(mends));
}

Faults::Mend Faults::BreakDisk(Machine& /*victim*/) {
  Machine& node = AnyOf(world_.nodes);
  const std::string disk = AnyOf(node.member.disks);
  spdlog::warn("FAULT: {} fails", disk);
  return node.disk.Break(disk);
}

Faults::Mend Faults::FlipBits(Machine& /*victim*/) {
  for (int files = 1 + Below(10); files > 0; --files)
    referee_.DamageFile(world_.nodes[AnyOf(old_disks_).first]);
  return [] {};
}

Faults::Mend Faults::KillNodes(Machine& /*victim*/) {
  std::vector<Mend> mends;
  for (Machine* node : SomeNodes()) mends.push_back(Kill(*node));
  return Together(std::move(mends));
}

Faults::Mend Faults::PauseNodes(Machine& /*victim*/) {
  std::vector<Mend> mends;
  for (Machine* node : SomeNodes()) mends.push_back(Pause(*node));
  return Together(std::move(mends));
}

Faults::Mend Faults::KillAll(Machine& victim) {
  std::vector<Mend> mends = {StopCatalog(victim)};
  for (Machine* machine : machines_) {
    mends.push_back(Kill(*machine));
    std::swap(mends.back(), AnyOf(mends));
  }
  return [this, mends, longest = Between(2ms, 5s)] {
    for (const Mend& mend : mends) {
      last_change_ = Now();
      Sleep(Between(1ms, longest));
      mend();
    }
  };
}

Faults::Mend Faults::SpoilDisk(Machine& /*victim*/) {
  auto& [id, copies] = AnyOf(old_disks_);
  Machine& node = world_.nodes[id];
  const Mend start = Halt(node, true);
  const int copy = Below(copies.size());
  const std::array places = {world_.config.folder, node.member.folder, AnyOf(node.member.disks)};
  const std::string place = AnyOf(places);
  spdlog::warn("FAULT: on {}, {} is {}", node.host.name, place, copy == 0 ? "emptied" : "old");
  referee_.PutBack(node, copies[copy], place);
  return start;
}

Faults::Mend Faults::StopCatalog(Machine& /*victim*/) {
  spdlog::warn("FAULT: the catalog is down");
  world_.catalog.BeginOutage();
  return [this] {
    spdlog::warn("MENDED: the catalog is up");
    world_.catalog.EndOutage();
  };
}

// When the episode ends, mostly to how it was when that began.
Faults::Mend Faults::RewindCatalog(Machine& /*victim*/) {
  old_catalogs_.push_back(world_.catalog.data());
  return [this, copy = OneIn(4) ? AnyOf(old_catalogs_) : old_catalogs_.back()] {
    spdlog::warn("FAULT: the catalog goes back from term {} to revision {} of term {}",
                 world_.catalog.data().term, copy.revision, copy.term);
    world_.catalog.Restart(copy);
  };
}

// The victim's leases end, and are back when it wakes.
Faults::Mend Faults::Revive(Machine& victim) {
  return Together({RewindCatalog(victim), Pause(victim)});
}

Faults::Mend Faults::EmptyCatalog(Machine& /*victim*/) {
  const Mend empty = [this] {
    spdlog::warn("FAULT: the catalog is emptied");
    world_.catalog.Restart({});
  };
  if (OneIn(2)) return empty;
  empty();
  return [] {};
}

// As etcd does when a stalled leader goes on, which takes longer than a lease lasts. It may come a
// moment later, so that a commit may apply first.
Faults::Mend Faults::RevokeLeases(Machine& /*victim*/) {
  if (Now() < next_revocation_) return [] {};
  next_revocation_ = Now() + cluster::kPinLifetime;
  Thread* revoker = Spawn([this] {
    if (OneIn(2)) Sleep(Between(1ms, 2s));
    spdlog::warn("FAULT: the catalog revokes every lease");
    world_.catalog.RevokeAll();
  });
  return [revoker] { Join(revoker); };
}

Faults::Mend Faults::LoseAnswers(Machine& /*victim*/) {
  spdlog::warn("FAULT: commits get no answer");
  ++world_.catalog.commit_silences;
  return [this] { --world_.catalog.commit_silences; };
}

}  // namespace shellcube::simulate
