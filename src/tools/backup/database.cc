#include "tools/backup/database.h"

#include <absl/cleanup/cleanup.h>
#include <sqlite3.h>

namespace diskbound {

int64_t Database::Row::GetInteger(int column) const {
  return sqlite3_column_int64(statement_, column);
}

std::string Database::Row::GetBytes(int column) const {
  const auto* const bytes = static_cast<const char*>(sqlite3_column_blob(statement_, column));
  return {bytes, bytes + sqlite3_column_bytes(statement_, column)};
}

Database::Database() : connection_(nullptr, &sqlite3_close) {
  sqlite3* connection = nullptr;
  // The file is created only once the cache is full.
  CHECK(sqlite3_open("", &connection) == SQLITE_OK);
  connection_.reset(connection);
  CHECK(RunScript("PRAGMA journal_mode = OFF; PRAGMA cache_size = -65536; BEGIN"));
}

tl::unexpected<Error> Database::MakeDatabaseError() const {
  return MakeError(EIO, "cannot keep the list of changes in TMPDIR or /var/tmp: {}",
                   sqlite3_errmsg(connection_.get()));
}

Status Database::RunScript(const char* sql) {
  return sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr) == SQLITE_OK
             ? Status()
             : MakeDatabaseError();
}

Status Database::Run(const char* sql, std::initializer_list<Value> parameters,
                     const std::function<Status(const Row&)>& visit) {
  auto& cached = statements_.try_emplace(sql, nullptr, &sqlite3_finalize).first->second;
  sqlite3_stmt* statement = cached.get();
  if (statement == nullptr) {
    if (sqlite3_prepare_v2(connection_.get(), sql, -1, &statement, nullptr) != SQLITE_OK) {
      return MakeDatabaseError();
    }
    cached.reset(statement);
  }
  const absl::Cleanup reset = [statement] {
    sqlite3_reset(statement);
    sqlite3_clear_bindings(statement);
  };
  for (int index = 1; const Value& value : parameters) {
    if (const auto* const integer = std::get_if<int64_t>(&value)) {
      sqlite3_bind_int64(statement, index, *integer);
    } else if (const auto* const bytes = std::get_if<std::string_view>(&value)) {
      sqlite3_bind_blob64(statement, index, bytes->data(), bytes->size(), SQLITE_STATIC);
    }
    ++index;
  }
  int result = 0;
  while ((result = sqlite3_step(statement)) == SQLITE_ROW) {
    RETURN_IF_ERROR(visit(Row(statement)));
  }
  return result == SQLITE_DONE ? Status() : MakeDatabaseError();
}

}  // namespace diskbound
