#include "gateway/postgres/saved_schema.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <format>
#include <ranges>
#include <thread>

#include "base/test_point.h"
#include "cluster/derived/tables.h"
#include "cluster/saved/saved_rows.h"
#include "gateway/postgres/removed_owners.h"
#include "gateway/postgres/saved_copier.h"
#include "gateway/shown_version.h"
#include "gateway/user_label.h"

namespace shellcube::gateway {
namespace {

using Copies = std::map<std::string, SavedCopy>;  // By key.

// An object may have gone with a derived table that it read.
constexpr std::string_view kCopies = R"(
  SELECT key, CASE WHEN (pg_identify_object(catalog, object, 0)).identity IS NOT NULL THEN object END,
    stamp, form, settings, generation, place, problem, lacks, was
  FROM "shellcube private".saved WHERE token = {})";

constexpr const char* kNoteCrash = R"(
  UPDATE "shellcube private".saved SET stamp = 0, generation = 0, as_of = 0
  WHERE NOT EXISTS (TABLE "shellcube private".since_crash)
    AND (catalog, object) IN (SELECT tableoid, oid FROM pg_class WHERE relpersistence = 'u');
  INSERT INTO "shellcube private".since_crash SELECT WHERE NOT EXISTS (TABLE "shellcube private".since_crash))";

constexpr std::string_view kLocalSchemas = R"(
  SELECT token FROM "shellcube private".saved WHERE was IS NULL
  UNION SELECT substr(label, length('{0}') + 1)
  FROM pg_namespace n, shobj_description(nspowner, 'pg_authid') label
  WHERE starts_with(label, '{0}') AND (nspacl IS NOT NULL OR EXISTS (
    SELECT FROM pg_depend WHERE (refclassid, refobjid) = (n.tableoid, n.oid)))
  UNION SELECT substr(label, length('{1}') + 1) FROM pg_shdepend, shobj_description(refobjid, 'pg_authid') label
  WHERE deptype = 'o' AND starts_with(label, '{1}'))";

constexpr std::string_view kUnsaved = R"(
  SELECT object FROM unnest("shellcube private".unsaved({})) object LEFT JOIN pg_class ON oid = object
  ORDER BY coalesce(pg_table_size(oid), 0), object)";

std::uint64_t Unsigned(const std::string& text) {
  std::int64_t number = 0;
  SC_CHECK(absl::SimpleAtoi(text, &number));
  return static_cast<std::uint64_t>(number);
}

template <class Texts>
std::string TextArray(const PostgresSession& session, const Texts& texts) {
  const auto quote = [&](std::string* out, const auto& text) { *out += session.Literal(text); };
  return std::format("ARRAY[{}]::text[]", absl::StrJoin(texts, ", ", quote));
}

// Its objects may name the users and the fact tables' columns that the state has.
Status AwaitRights(PostgresSession& session, const pb::State& state) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    const std::string shown = SC_TRY(
        session.Run("SELECT srvversion FROM pg_foreign_server WHERE srvname = 'shellcube'"))[0][0];
    if (std::strtoull(shown.c_str(), nullptr, 10) >= state.access().serial() &&
        !shown.contains(kAltering))
      return {};
    if (std::chrono::steady_clock::now() > deadline)
      return Fail(code::kUnavailable, "the last change of users or columns is not shown yet");
  }
}

bool IsObjectsFault(const Error& error) { return !MayPass(error) || error.Is(code::kOverQuota); }

class Pass {
 public:
  Pass(PostgresSession& session, cluster::Cluster& cluster, cluster::Sections& sections,
       std::string token)
      : session_(session), cluster_(cluster), sections_(sections), token_(std::move(token)) {}

  Result<ShownSchema> Run() {
    HoldPoint("mirror.before_saved_look");
    SC_TRY(SqlTransaction::Run(session_, [&](SqlTransaction&) { return Read(); }));
    shown_.version = state().version();
    shown_.section = SectionName(state(), token_);
    const cluster::SectionPtr section = SC_TRY(SectionOf(token_));
    for (const pb::SavedObject& object : section->objects()) {
      const auto copy = copies_.extract(object.key());
      const bool is_current = copy && copy.mapped().progress.stamp() == object.stamp();
      if (is_current && copy.mapped().has_problem) {
        troubled_.emplace_back(&object, copy.mapped());
      } else if (!copy || copy.mapped().object.empty() || copy.mapped().has_problem ||
                 copy.mapped().progress.form() != cluster::ProgressOf(object).form()) {
        remade_.insert(object.key());
      } else if (!is_current) {
        refreshed_.emplace_back(&object, copy.mapped());
      }
    }
    for (const auto& [key, gone] : copies_) remade_.insert(key);
    if (has_formers_) {  // What needed them may have gone.
      std::ignore = SqlTransaction::Run(session_, [&](SqlTransaction& own) {
        return SavedCopier::DropFormers({own, cluster_.network(), state(), roles_});
      });
    }
    if (remade_.empty() && refreshed_.empty() && troubled_.empty()) return shown_;
    SC_TRY(AwaitRights(session_, state()));
    roles_ = SC_TRY(ListRoles(session_));
    if (!troubled_.empty()) SC_TRY(TryTroubled());
    if (!remade_.empty() || !refreshed_.empty())
      SC_TRY(SqlTransaction::Run(session_, [&](SqlTransaction& own) { return Change(own); }));
    for (
        const auto& row : SC_TRY(session_.Run(std::format(
            R"(SELECT key, problem FROM "shellcube private".saved WHERE token = {} AND problem IS NOT NULL)",
            session_.Literal(token_)))))
      shown_.problems.push_back(std::format("{}: {}", cluster::NameInKey(row[0]), row[1]));
    return shown_;
  }

 private:
  using Copied = std::pair<const pb::SavedObject*, SavedCopy>;

  [[nodiscard]] const pb::State& state() const { return snapshot_->state; }

  Result<cluster::SectionPtr> SectionOf(const std::string& token) {
    if (!kept_.contains(token)) kept_[token] = SC_TRY(sections_.Of(state(), token));
    return kept_[token];
  }

  // No commit of this gateway's is half done meanwhile, so no copy is ahead of the state.
  Status Read() {
    const std::string token = session_.Literal(token_);
    SC_TRY(session_.Run(std::format(
        R"(SET LOCAL lock_timeout = '1min'; SELECT "shellcube private".hold_schema({}))", token)));
    snapshot_ = SC_TRY(cluster_.Published());
    // The cluster has gone back to before it had the schema, or is another. Nothing is dropped.
    if (cluster::FindSaved(state(), token_) == nullptr) {
      const std::string forgetting = std::format(
          R"(DELETE FROM "shellcube private".saved WHERE token = {} AND was IS NULL RETURNING 1)",
          token);
      shown_.has_unsaved = !SC_TRY(session_.Run(forgetting)).empty();
      return {};
    }
    for (const auto& row : SC_TRY(session_.Run(std::format(kCopies, token)))) {
      has_formers_ |= !row[9].empty();
      if (!row[9].empty()) continue;
      SavedCopy& copy =
          copies_[row[0]] = {.object = row[1], .has_problem = !row[7].empty(), .lacks = row[8]};
      copy.progress.set_stamp(Unsigned(row[2]));
      copy.progress.set_form(Unsigned(row[3]));
      copy.progress.set_settings(Unsigned(row[4]));
      copy.progress.set_generation(Unsigned(row[5]));
      copy.progress.set_place(Unsigned(row[6]));
    }
    return {};
  }

  // A schema that has nothing in it needs none.
  Status AddOwners(SqlTransaction& transaction, const pb::SavedObject& object, Roles& roles) {
    if (object.key().starts_with("schema ")) return {};
    SC_TRY(AddRemovedOwner(transaction, state(), token_, roles));
    return AddRemovedOwner(transaction, state(), object.definition().owner(), roles);
  }

  // Making one again may end its readers, so that is done only if it would help.
  Status TryTroubled() {
    const Status tried = SqlTransaction::Prepare(session_, [&](SqlTransaction& trial) -> Status {
      Roles roles = roles_;
      const SavedCopier::Context context{trial, cluster_.network(), state(), roles};
      for (const auto& [object, copy] : troubled_) {
        SC_TRY(AddOwners(trial, *object, roles));
        SavedCopier copier(context, *object, copy);
        if (copy.object.empty() ? trial.Try([&] { return copier.MakeEmpty(); }).has_value()
                                : copier.MakesAnyLacking())
          remade_.insert(object->key());
      }
      return {};
    });
    SC_TRY(session_.Run("ROLLBACK"));
    return tried;
  }

  // Adds what has those ids now, in any schema, since it may have moved.
  Status AddSuccessors(std::set<std::uint64_t> ids, pb::SavedClearing& request) {
    for (const pb::SavedSchema& schema : state().saved()) {
      for (const pb::SavedObject& object : SC_TRY(SectionOf(schema.token()))->objects()) {
        if (ids.erase(object.definition().names().id()) == 0) continue;
        *request.add_successors() = object.definition().names();
        request.add_keys(object.key());
      }
    }
    for (const std::uint64_t id : ids) request.add_successors()->set_id(id);
    return {};
  }

  // Takes them out of the way, and makes them and their dependents. Gives any local object that
  // couldn't be made in full, in which case it must all be undone.
  Result<std::optional<std::uint32_t>> TryToReplace(const SavedCopier::Context& context,
                                                    pb::SavedClearing& request) {
    pb::SavedCleared cleared;
    while (!(cleared = SC_TRY(SavedCopier::Clear(context, request))).awaited().empty())
      SC_TRY(AddSuccessors(std::ranges::to<std::set>(cleared.awaited()), request));
    auto keys = std::ranges::to<std::set>(request.keys());
    keys.insert(cleared.keys().begin(), cleared.keys().end());
    std::vector<SavedCopier> copiers;
    for (const std::string& token :
         std::ranges::to<std::set>(keys | std::views::transform(cluster::TokenInKey))) {
      if (token != token_) shown_.other_schemas.insert(token);
      for (const pb::SavedObject& object : SC_TRY(SectionOf(token))->objects()) {
        if (keys.contains(object.key())) copiers.emplace_back(context, object);
      }
    }
    for (const pb::SavedCleared::Local& local : cleared.locals())
      copiers.emplace_back(context, local);
    // Those that were made later may have failed only for want of it.
    const SavedCopier* first = nullptr;
    copiers = SC_TRY(Make(context.transaction, std::move(copiers)));
    for (const SavedCopier& copier : copiers) {
      if (copier.local() != nullptr && !copier.problem().empty() &&
          (first == nullptr || copier.local()->oid() < first->local()->oid()))
        first = &copier;
    }
    if (first == nullptr) {
      if (!request.successors().empty()) SC_TRY(SavedCopier::DropFormers(context));
      return std::nullopt;
    }
    spdlog::warn("{} is only on this gateway, and can't follow what has changed elsewhere: {}",
                 cluster::NameInKey(first->object().key()), first->problem());
    return first->local()->oid();
  }

  Status Replace(const SavedCopier::Context& context) {
    pb::SavedClearing request;
    request.mutable_keys()->Assign(remade_.begin(), remade_.end());
    for (const pb::SavedObject& object : SC_TRY(SectionOf(token_))->objects()) {
      const std::uint64_t id = object.definition().names().id();
      // A restore may have brought back the derived table that it once was.
      if (id != 0 && remade_.contains(object.key()) &&
          !std::ranges::contains(state().tables(), id, &pb::Table::id))
        request.add_ids(id);
    }
    for (;;) {
      std::optional<std::uint32_t> unmovable;
      const Status replaced = context.transaction.Try([&]() -> Status {
        unmovable = SC_TRY(TryToReplace(context, request));
        return unmovable ? Fail(code::kConflict, "it is to be undone") : Status();
      });
      if (!unmovable) return replaced;
      request.add_unmovable(*unmovable);
    }
  }

  Status Change(SqlTransaction& transaction) {
    const SavedCopier::Context context{transaction, cluster_.network(), state(), roles_,
                                       /*may_end_others=*/true};
    for (const auto& [object, copy] : refreshed_) {
      const Status refreshed =
          transaction.Try([&] { return SavedCopier(context, *object, copy).Refresh(); });
      if (!refreshed && MayPass(refreshed.error())) return refreshed;
      if (!refreshed) remade_.insert(object->key());
    }
    for (const pb::SavedObject& object : SC_TRY(SectionOf(token_))->objects()) {
      if (remade_.contains(object.key())) SC_TRY(AddOwners(transaction, object, roles_));
    }
    if (!remade_.empty()) SC_TRY(Replace(context));
    HoldPoint("mirror.before_saved_commit");
    return {};
  }

  // They come in the order in which they were first made, which is nearly always one that works.
  Result<std::vector<SavedCopier>> Make(SqlTransaction& transaction,
                                        std::vector<SavedCopier> waiting) {
    std::vector<SavedCopier> made;
    std::map<std::string, Error> failures;
    for (std::size_t completed = 0;;) {
      const std::size_t before = made.size();
      for (SavedCopier& copier : std::exchange(waiting, {})) {
        const Status outcome = transaction.Try([&] { return copier.Make(); });
        if (!outcome && MayPass(outcome.error())) return std::unexpected(outcome.error());
        if (!outcome) failures.insert_or_assign(copier.object().key(), outcome.error());
        (outcome ? made : waiting).push_back(std::move(copier));
      }
      if (made.size() != before) continue;
      if (completed == made.size()) break;
      // What is still waiting may need a key, as a view that is grouped by one does.
      for (; completed < made.size(); ++completed) SC_TRY(made[completed].MakeAdditions());
    }
    for (SavedCopier& copier : made) SC_TRY(copier.MakeForeignKeys());
    for (SavedCopier& copier : made) SC_TRY(copier.Finish());
    for (SavedCopier& copier : waiting) {
      const Error& error = failures.at(copier.object().key());
      shown_.has_unsaved |= IsDuplicate(error);
      SC_TRY(copier.NoteFailure(error));
    }
    shown_.has_made_any = !made.empty();
    std::ranges::move(waiting, std::back_inserter(made));
    return made;
  }

  PostgresSession& session_;
  cluster::Cluster& cluster_;
  cluster::Sections& sections_;
  const std::string token_;
  cluster::SnapshotPtr snapshot_;
  std::map<std::string, cluster::SectionPtr> kept_;  // By token.
  Roles roles_;
  Copies copies_;
  std::set<std::string> remade_;  // Their keys. Those that the state lacks are only dropped.
  bool has_formers_ = false;
  std::vector<Copied> refreshed_;
  std::vector<Copied> troubled_;
  ShownSchema shown_;
};

}  // namespace

std::string SectionName(const pb::State& state, const std::string& token) {
  const pb::SavedSchema* schema = cluster::FindSaved(state, token);
  return schema != nullptr ? schema->section().SerializeAsString() : "";
}

Result<ShownSchema> ShowSavedSchema(PostgresSession& session, cluster::Cluster& cluster,
                                    cluster::Sections& sections, const std::string& token) {
  return Pass(session, cluster, sections, token).Run();
}

Result<bool> TakeOverSchema(PostgresSession& session, cluster::Cluster& cluster,
                            cluster::Sections& sections, const std::string& token,
                            const std::string& suffix) {
  // At an upgrade all gateways try at once, and in each round one of them succeeds.
  constexpr int kMostTries = 8;
  bool has_renamed = false;
  for (int tries = 1;; ++tries) {
    const cluster::SectionPtr section =
        SC_TRY(sections.Of(SC_TRY(cluster.Published())->state, token));
    std::vector<std::string> taken;
    for (const pb::SavedObject& object : section->objects()) taken.push_back(object.key());
    const auto call = [&](const std::string& given, const std::string& only = "0") {
      return session.Run(std::format(R"(SELECT "shellcube private".take_over({}, {}, {}, {}))",
                                     session.Literal(token), session.Literal(given),
                                     TextArray(session, taken), only));
    };
    // Even if they can't be saved, rivals must make way, or copies would be made on them.
    has_renamed |= SC_TRY(call(suffix))[0][0] == "t";
    Status saved = call("").transform([](const auto&) {});
    if (!saved && IsObjectsFault(saved.error())) {
      saved = {};
      for (const std::string& object : SC_TRY(ListUnsaved(session, token))) {
        if (const auto one = call("", object); !one) saved = std::unexpected(one.error());
        if (!saved && !IsObjectsFault(saved.error())) break;
      }
    }
    if (saved || !saved.error().Is(code::kConflict) || tries == kMostTries)
      return saved.transform([&] { return has_renamed; });
  }
}

Result<std::vector<std::string>> ListUnsaved(PostgresSession& session, const std::string& token) {
  std::vector<std::string> objects;
  for (const auto& row : SC_TRY(session.Run(std::format(kUnsaved, session.Literal(token)))))
    objects.push_back(row[0]);
  return objects;
}

Result<std::vector<std::string>> ListLocalSchemas(PostgresSession& session) {
  SC_TRY(session.Run(kNoteCrash));
  std::vector<std::string> tokens;
  for (const auto& row : SC_TRY(session.Run(std::format(kLocalSchemas, kUserLabel, kGroupLabel))))
    tokens.push_back(row[0]);
  return tokens;
}

}  // namespace shellcube::gateway
