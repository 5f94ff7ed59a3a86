config-version: 2
name: dbt_crossfeed
version: 1.0
macro-paths: ["macros"]
