import java.sql.DriverManager;
import java.sql.SQLException;

/** Runs each argument through JDBC, and prints its rows or its SQLSTATE. */
public class Statements {
  public static void main(String[] arguments) throws Exception {
    var environment = System.getenv();
    var url = "jdbc:postgresql://%s:%s/%s?sslmode=require".formatted(
        environment.get("PGHOST"), environment.get("PGPORT"), environment.get("PGDATABASE"));
    try (var connection =
        DriverManager.getConnection(url, environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
      for (var sql : arguments) {
        try (var statement = connection.prepareStatement(sql)) {
          if (!statement.execute()) continue;
          for (var rows = statement.getResultSet(); rows.next(); ) {
            System.out.println(rows.getString(1));
          }
        } catch (SQLException error) {
          System.out.println(error.getSQLState());
        }
      }
    }
  }
}
