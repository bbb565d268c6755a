shop:
  target: test
  outputs:
    test:
      type: postgres
      host: "{{ env_var('SHOP_HOST') }}"
      port: "{{ env_var('SHOP_PORT') | as_number }}"
      user: dbt
      password: "{{ env_var('SHOP_PASSWORD') }}"
      dbname: shardline
      schema: marts
      threads: 4
