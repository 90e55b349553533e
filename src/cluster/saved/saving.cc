#include "cluster/saved/saving.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <format>
#include <ranges>
#include <set>

#include "base/random_id.h"
#include "cluster/saved/derived_ties.h"
#include "cluster/saved/doubts.h"
#include "cluster/saved/saved_rows.h"

namespace shellcube::cluster {
namespace {

using google::protobuf::util::MessageDifferencer;

// Outlasts an election in the catalog. The backend can't be cancelled meanwhile.
constexpr std::chrono::seconds kPatience{20};
constexpr std::string_view kOverQuota = "53400";
constexpr std::string_view kHasDependents = "2BP01";

std::unexpected<Error> Conflict(const std::string& key) {
  return Fail(code::kConflict,
              std::format("{} has just been changed through another gateway, or by a withdrawal",
                          NameInKey(key)),
              "Run the transaction again.");
}

std::unexpected<Error> OverQuota(std::uint64_t quota) {
  return Fail(kOverQuota,
              std::format("the schema would hold more than its quota of {} bytes", quota),
              "Drop what you no longer need, or use a temporary table.");
}

std::uint64_t BytesOf(const pb::SavedSection& section) {
  std::uint64_t bytes = 0;
  for (const pb::SavedObject& object : section.objects()) {
    bytes += object.definition().ByteSizeLong();
    for (const pb::SavedSetting& setting : object.settings()) bytes += setting.sql().size();
    for (const pb::SavedPart& part : object.parts())
      bytes += part.is_removal() ? -part.plain_bytes() : part.plain_bytes();
  }
  return bytes;
}

// Whether it or any of its members has another name.
bool IsRenamed(const pb::SavedNames& old, const pb::SavedNames& now) {
  const auto is_renamed = [&](const pb::SavedNames::Member& member) {
    const auto same = std::ranges::find(now.members(), member.id(), &pb::SavedNames::Member::id);
    return same != now.members().end() && same->name() != member.name();
  };
  return old.schema() != now.schema() || old.name() != now.name() ||
         std::ranges::any_of(old.members(), is_renamed);
}

// A column that keeps its label keeps the entities that it has come to refer to.
void InheritEntities(const pb::SavedObject& old, pb::SavedObject& table) {
  const auto member = [](const pb::SavedObject& object, const pb::IdColumn& column) {
    const auto& all = object.definition().names().members();
    const auto found = std::ranges::find(all, column.name(), &pb::SavedNames::Member::name);
    return found != all.end() ? found->id() : 0;
  };
  for (pb::IdColumn& column : *table.mutable_ids()->mutable_columns()) {
    for (const pb::IdColumn& before : old.ids().columns()) {
      if (before.tables(0) == column.tables(0) && member(old, before) == member(table, column))
        *column.mutable_entities() = before.entities();
    }
  }
}

}  // namespace

// One run of the Mutation.
class Saving::Attempt {
 public:
  Attempt(Saving& saving, pb::State& state)
      : saving_(saving),
        state_(state),
        withdrawn_(saving.cluster_.network(), state, Withdrawn::For::kNewShare) {}

  Result<Effect> Run(const pb::SaveRequest& request, bool edits_derived, pb::SaveReply& reply) {
    // Names are freed first, since two objects may have swapped theirs.
    std::vector<std::optional<pb::SavedObject>> olds;
    for (const pb::SavedEdit& edit : request.edits()) olds.push_back(SC_TRY(Check(edit)));
    for (const auto& [edit, old] : std::views::zip(request.edits(), olds)) {
      if (old && edit.object().has_definition() &&
          IsRenamed(old->definition().names(), edit.object().definition().names()))
        renamed_.insert(edit.old_key());
      if (old && edit.kind() >= pb::SavedEdit::DROP &&
          (edit.kind() == pb::SavedEdit::DROP || edit.object().key() != edit.old_key() ||
           edit.token() != edit.old_token())) {
        erase_if(*SC_TRY(Edit(edit.old_token()))->mutable_objects(),
                 [&](const pb::SavedObject& one) { return one.key() == edit.old_key(); });
        reformed_.insert(edit.old_key());
      }
    }
    for (const auto& [edit, old] : std::views::zip(request.edits(), olds)) {
      pb::SavedProgress& progress = *reply.add_objects();
      if (edit.kind() == pb::SavedEdit::CHANGE) progress = SC_TRY(Change(edit, old));
    }
    if (edits_derived || !reformed_.empty()) SC_TRY(CheckDependents(request));
    for (auto& [token, section] : edited_) SC_TRY(Store(request, token, std::move(section)));
    return edited_.empty() ? Effect::kNone : Effect::kNewLayout;
  }

 private:
  Result<SectionPtr> Stored(const std::string& token) {
    return saving_.sections_.Of(state_, token);
  }

  Result<pb::SavedSection*> Edit(const std::string& token) {
    if (!edited_.contains(token)) edited_[token] = *SC_TRY(Stored(token));
    return &edited_[token];
  }

  Result<std::optional<pb::SavedObject>> Check(const pb::SavedEdit& edit) {
    if (edit.old_key().empty() || edit.kind() == pb::SavedEdit::KNOW) return std::nullopt;
    const SectionPtr section = SC_TRY(Stored(edit.old_token()));
    const pb::SavedObject* old = FindObject(*section, edit.old_key());
    if (old == nullptr ||
        (edit.kind() == pb::SavedEdit::ASSUME_FORM ? ProgressOf(*old).form() != edit.old_form()
                                                   : old->stamp() != edit.old_stamp()))
      return Conflict(edit.old_key());
    return *old;
  }

  Result<pb::SavedProgress> Change(const pb::SavedEdit& edit,
                                   const std::optional<pb::SavedObject>& old) {
    const bool is_in_place =
        old && edit.object().key() == edit.old_key() && edit.token() == edit.old_token();
    if (!edit.object().has_definition() && !is_in_place)
      return Fail(code::kProtocol, "a new object has no definition");
    pb::SavedObject object = edit.object().has_definition() ? edit.object() : *old;
    if (!is_in_place && std::ranges::any_of(state_.access().shared(),
                                            std::bind_front(HasNameOf, std::cref(object))))
      return Conflict(object.key());
    if ((!is_in_place && HasDerivedNamesake(state_, object)) ||
        (edit.object().has_definition() && !HasItsDerived(state_, object)))
      return Conflict(object.key());
    *object.mutable_counters() = edit.object().counters();
    const bool keeps_rows = old && (!edit.replaces_rows() || !object.definition().has_rows());
    object.set_generation(keeps_rows ? old->generation() : RandomId());
    if (old) {
      object.set_stamp(old->stamp());
      object.set_withdrawn_version(old->withdrawn_version());
      *object.mutable_parts() = old->parts();
      if (edit.object().has_definition()) InheritEntities(*old, object);
    }
    if (edit.replaces_rows()) object.clear_parts();
    Sent& sent = saving_.SentTo(edit.token(), state_);
    // A column may just have been labelled, or named as an entity.
    const int first = edit.object().has_definition() ? 0 : object.parts_size();
    for (const pb::SavedPart& part : sent.parts[object.key()]) *object.add_parts() = part;
    object.set_generation(object.generation() + sent.steps[object.key()]);
    const bool has_lost_rows =
        SC_TRY(DeleteWithdrawn(*sent.files, state_, withdrawn_, object, first));
    const bool had_doubts = !object.doubts().empty();
    object.clear_doubts();
    SC_TRY(AddDoubts(*sent.files, state_, withdrawn_, object, had_doubts ? 0 : first));
    if (is_in_place && MessageDifferencer::Equals(object, *old)) return ProgressOf(object);

    SC_TRY(JoinParts(*sent.files, object));
    object.set_stamp(RandomId());
    pb::SavedProgress progress = ProgressOf(object);
    if (old && progress.form() != edit.old_form()) reformed_.insert(edit.old_key());
    auto& objects = *SC_TRY(Edit(edit.token()))->mutable_objects();
    const auto place = std::ranges::find(objects, object.key(), &pb::SavedObject::key);
    if (place != objects.end() && !is_in_place) return Conflict(object.key());
    (place != objects.end() ? *place : *objects.Add()) = std::move(object);
    if (has_lost_rows) {  // The gateway's own copy is then out of date, and is filled again.
      progress.set_stamp(RandomId());
      progress.set_generation(0);
      saving_.has_left_out_rows_ = true;
    }
    return progress;
  }

  // The gateway has not seen one that it doesn't mention, whose text may now mean something else.
  Status CheckDependents(const pb::SaveRequest& request) {
    std::set<std::string_view> mentioned;
    std::set<std::string_view> rewritten;
    for (const pb::SavedEdit& edit : request.edits()) {
      mentioned.insert(edit.old_key());
      if (edit.kind() == pb::SavedEdit::DROP || edit.object().has_definition())
        rewritten.insert(edit.old_key());
    }
    const auto is_reformed = [&](const std::string& key) { return reformed_.contains(key); };
    for (const pb::SavedSchema& schema : state_.saved()) {
      const SectionPtr section = SC_TRY(Stored(schema.token()));
      for (const pb::SavedObject& object : section->objects()) {
        if ((std::ranges::any_of(object.needs(), is_reformed) || !HasItsDerived(state_, object)) &&
            !mentioned.contains(object.key()))
          return Conflict(object.key());
        const auto need = std::ranges::find_first_of(object.needs(), renamed_);
        if (need == object.needs().end() || rewritten.contains(object.key())) continue;
        return Fail(
            kHasDependents,
            std::format("{} uses the names of {}, and this gateway has been unable to make it",
                        NameInKey(object.key()), NameInKey(*need)),
            "Rename it through a gateway that has both, or first replace that object.");
      }
    }
    return {};
  }

  // The gateway may not have shown a derived table in a schema that it has dropped.
  Status CheckKeepsSchemas(const std::string& token, const pb::SavedSection& section) {
    const SectionPtr before = SC_TRY(Stored(token));
    for (const pb::SavedObject& old : before->objects()) {
      const auto is_in_it = [&](const pb::Table& table) {
        return table.derived().owner() == token &&
               table.derived().schema() == old.definition().names().name();
      };
      if (old.key().starts_with("schema ") && FindObject(section, old.key()) == nullptr &&
          std::ranges::any_of(state_.tables(), is_in_it))
        return Conflict(old.key());
    }
    return {};
  }

  Status Store(const pb::SaveRequest& request, const std::string& token, pb::SavedSection section) {
    SC_TRY(CheckKeepsSchemas(token, section));
    const std::uint64_t quota = QuotaOf(state_, token);
    if (BytesOf(section) > std::max(quota, BytesOf(*SC_TRY(Stored(token)))))
      return OverQuota(quota);
    pb::SavedSchema& schema = *SC_TRY(
        saving_.SentTo(token, state_).files->Store(std::move(section), saving_.sections_, state_));
    schema.set_is_restored(false);
    const auto named = std::ranges::find(request.edits(), token, &pb::SavedEdit::token);
    if (schema.name().empty() && named != request.edits().end()) schema.set_name(named->schema());
    return {};
  }

  Saving& saving_;
  pb::State& state_;
  const Withdrawn withdrawn_;
  std::map<std::string, pb::SavedSection> edited_;  // By token.
  std::set<std::string> reformed_;                  // Keys that have lost their definitions.
  std::set<std::string> renamed_;                   // Those of them that are IsRenamed.
};

Result<pb::SaveReply> Saving::Take(const pb::SaveRequest& request, bool edits_derived,
                                   const Committer& commit) {
  if (request.is_first()) Forget();
  const auto take = [&]() -> Result<pb::SaveReply> {
    if (request.is_first()) {
      change_ = SC_TRY(Change::Begin(
          cluster_, {.purpose = "transaction", .patience = kPatience, .is_minor = true}));
    }
    if (!change_) return Fail(code::kProtocol, "a transaction lacks its first request");
    if (request.has_part()) SC_TRY(Keep(request.part()));
    return request.edits().empty() ? pb::SaveReply() : Commit(request, edits_derived, commit);
  };
  Result<pb::SaveReply> reply = take();
  if (!reply || !request.edits().empty()) Forget();
  return reply;
}

void Saving::Forget() {
  sent_.clear();
  change_.reset();
}

Saving::Sent& Saving::SentTo(const std::string& token, const pb::State& state) {
  Sent& sent = sent_[token];
  if (!sent.files)
    sent.files = std::make_unique<SchemaFiles>(cluster_.network(), state, token, change_->id());
  return sent;
}

Status Saving::Keep(const pb::SaveRequest::Part& part) {
  const pb::State& state = change_->base()->state;
  Sent& sent = SentTo(part.token(), state);
  pb::SavedPart& stored = sent.parts[part.key()].emplace_back();
  stored.set_is_removal(part.is_removal());
  SC_TRY(WritePart(*sent.files, part.rows(), stored));
  sent.steps[part.key()] += StepOfGeneration(part.rows(), part.is_removal());
  if (!part.is_removal()) sent.bytes += stored.plain_bytes();
  const std::uint64_t quota = QuotaOf(state, part.token());
  return sent.bytes > quota ? OverQuota(quota) : Status();
}

Result<pb::SaveReply> Saving::Commit(const pb::SaveRequest& request, bool edits_derived,
                                     const Committer& commit) {
  const std::unique_lock turn(turn_, kPatience);  // Without it, this one only races.
  pb::SaveReply reply;
  const SnapshotPtr committed = SC_TRY(commit(*change_, [&](pb::State& state) {
    reply.Clear();
    for (Sent& sent : sent_ | std::views::values) sent.files->Follow(state);
    return Attempt(*this, state).Run(request, edits_derived, reply);
  }));
  gateways_ = committed->state.gateways();
  reply.set_version(committed->state.version());
  return reply;
}

}  // namespace shellcube::cluster
