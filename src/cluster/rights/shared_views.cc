#include "cluster/rights/shared_views.h"

#include <algorithm>
#include <map>
#include <set>

#include "cluster/rights/users.h"
#include "cluster/snapshot.h"
#include "schema/column_changes.h"
#include "schema/sql_names.h"

namespace shellcube::cluster {
namespace {

// Those releases read the text with the types that the columns have now.
pb::ViewSource Inferred(const pb::Shared& view, const pb::Table& table) {
  pb::ViewSource source;
  source.set_name(table.schema().name());
  source.set_table_uid(table.uid());
  source.set_is_by_place(schema::MayGoByPlace(view.query()));
  const pb::TableSchema then = schema::NamedAsOf(table.schema(), view.last_changes());
  std::vector<schema::ColumnRef> columns = schema::Columns(then);
  std::ranges::sort(columns, {}, &schema::ColumnRef::id);
  for (const schema::ColumnRef& one : columns) {
    if (one.name().empty() || !(source.is_by_place() || schema::MayName(view.query(), one.name())))
      continue;
    pb::ViewSource::Column& column = *source.add_columns();
    column.set_name(one.name());
    column.set_type(schema::SqlTypeName(*one.column));
    column.set_key(schema::KeyOf(*one.column));
  }
  return source;
}

void Bind(pb::ViewSource& source, const pb::Table& table) {
  std::map<std::string, std::string> names;  // By key.
  for (const pb::ColumnSchema* column : schema::DroppedColumns(table.schema()))
    names[schema::KeyOf(*column)];
  for (const schema::ColumnRef& column : schema::Columns(table.schema()))
    names[schema::KeyOf(*column.column)] = column.name();
  std::set<std::string> taken;
  for (pb::ViewSource::Column& column : *source.mutable_columns()) {
    if (source.table_uid() != table.uid()) column.clear_key();
    taken.insert(column.key());
  }
  source.set_table_uid(table.uid());
  for (pb::ViewSource::Column& column : *source.mutable_columns()) {
    if (const auto found = names.find(column.key()); found != names.end()) {
      column.set_last_name(found->second);
    } else if (const auto namesake = schema::FindColumn(table.schema(), column.last_name())) {
      const std::string key = schema::KeyOf(*namesake->column);
      column.key().empty() && taken.insert(key).second ? column.set_key(key)
                                                       : column.clear_last_name();
    }
  }
}

void Bind(pb::Shared& view, const pb::Table& table) {
  if (!view.has_sources()) view.mutable_sources()->set_are_inferred(true);
  const std::string& name = table.schema().name();
  for (pb::ViewSource& source : *view.mutable_sources()->mutable_sources()) {
    if (source.group().empty() && source.name() == name) return Bind(source, table);
  }
  if (view.sources().are_inferred() && schema::MayRead(view.query(), "public", name))
    Bind(*view.mutable_sources()->add_sources() = Inferred(view, table), table);
}

}  // namespace

pb::ViewSources SourcesOf(const pb::Shared& view, const pb::State& state) {
  pb::Shared bound = view;
  if (!view.has_sources()) bound.mutable_sources()->set_are_inferred(true);
  for (const pb::Table& table : LiveTables(state)) Bind(bound, table);
  return bound.sources();
}

bool BindSharedViews(pb::Access& access, const pb::Table& table) {
  bool has_changed = false;
  for (pb::Shared& shared : *access.mutable_shared()) {
    if (shared.query().empty()) continue;
    const std::string before = shared.sources().SerializeAsString();
    Bind(shared, table);
    has_changed |= shared.sources().SerializeAsString() != before;
  }
  return has_changed;
}

void BindSharedViews(pb::State& state, const pb::Table& table) {
  if (BindSharedViews(*state.mutable_access(), table)) NoteEditOfAccess(state);
}

}  // namespace shellcube::cluster
