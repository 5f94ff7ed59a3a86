shop:
  target: local
  outputs:
    local:
      type: crossfeed
      host: 127.0.0.1
      port: "{{ env_var('CROSSFEED_PORT', '5433') | as_number }}"
      dbname: crossfeed
      schema: public
      user: engineer
      password: "{{ env_var('ENGINEER_PASSWORD') }}"
      threads: 16
